package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.load.LoadProgress;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A load by many writers shares neither its rows nor its labels with other clients. */
@Tag("slow")
class StagingTablesTest extends FileCases {
  private static final String COLUMNS = "id int, geom geometry(Point, 4326)";

  @Test
  void testWaitingRowsAreHiddenFromThoseWhomThePoliciesBind() throws Exception {
    analyst.run("CREATE USER ann PASSWORD 'secret' IN ROLE reader");
    analyst.run("CREATE USER lea PASSWORD 'secret' IN ROLE loader");
    analyst.run("CREATE USER bob PASSWORD 'secret' BYPASSRLS");
    table(COLUMNS);
    analyst.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    analyst.run("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob");
    BulkLoad failed = load("hidden", "x", _ -> workspace.cluster().connect());
    assertThatThrownBy(failed::run).hasMessageContaining("line 2");
    String waiting = "SELECT id FROM " + stagingTable(failed);

    assertThat(analyst.run(waiting)).containsExactly("1");
    assertThat(run("ann", waiting)).isEmpty();
    assertThat(run("lea", waiting)).isEmpty();
    assertThatThrownBy(() -> run("bob", waiting)).hasMessageContaining("permission denied");
    assertThatThrownBy(() -> run("lea", "INSERT INTO " + stagingTable(failed) + " VALUES (9)"))
        .hasMessageContaining("row-level security");
    load("hidden", "2", _ -> workspace.cluster().connect()).run();
    assertThat(select("id")).containsExactly("1", "2");
  }

  @Test
  void testHiddenRowsDoNotGoIntoATableThatAnotherHasMade() throws Exception {
    analyst.run("CREATE USER max PASSWORD 'secret' IN ROLE loader");
    table(COLUMNS);
    analyst.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    BulkLoad load = load("foreseen", "2", _ -> workspace.cluster().connect());
    run("max", "CREATE TABLE %s (%s)".formatted(stagingTable(load), COLUMNS));

    assertThatThrownBy(load::run).hasMessageContaining("another role");
    assertThat(analyst.run("TABLE " + stagingTable(load))).isEmpty();
  }

  @Test
  void testOtherLoadersCannotChangeWaitingRows() throws Exception {
    analyst.run("CREATE USER leo PASSWORD 'secret' IN ROLE loader");
    table(COLUMNS);
    BulkLoad failed = load("planted", "x", _ -> workspace.cluster().connect());
    assertThatThrownBy(failed::run).hasMessageContaining("line 2");

    run("leo", "UPDATE " + stagingTable(failed) + " SET id = 9");

    load("planted", "2", _ -> workspace.cluster().connect()).run();
    assertThat(select("id")).containsExactly("1", "2");
  }

  /** A pooler may hand a connection to another client whenever no transaction is open on it. */
  @Test
  void testNoSettingOutlivesItsTransaction() throws Exception {
    analyst.run("CREATE USER eve PASSWORD 'secret' IN ROLE loader");
    table(COLUMNS);
    List<String> sent = new CopyOnWriteArrayList<>();
    load("pooled", "2", _ -> recording(connect("eve"), sent)).run();

    assertThat(select("id")).containsExactly("1", "2");
    assertThat(sent).anyMatch(sql -> sql.contains("load_label"));
    assertThat(sent).noneMatch(sql -> sql.matches("(?s)(.*; )?SET (?!LOCAL).*"));
  }

  @Test
  void testCommandsLeaveNoNamedStatement() throws Exception {
    analyst.run("CREATE USER pia PASSWORD 'secret' IN ROLE loader");
    List<String> gateway = List.of("127.0.0.1:" + workspace.cluster().port(1));
    try (Connection connection = new BenchServer(gateway, "atlas", "pia", "secret").open("test");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("SELECT 1");
      connection.commit();
      assertThatThrownBy(() -> statement.execute("DEALLOCATE \"S_1\""))
          .hasMessageContaining("does not exist");
    }
  }

  private static Connection recording(Connection connection, List<String> sent) {
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          Object result = call(connection, method, arguments);
          return !method.getName().equals("createStatement")
              ? result
              : Reflection.newProxy(
                  Statement.class,
                  (_, use, given) -> {
                    if (use.getName().startsWith("execute")) {
                      sent.add((String) given[0]);
                    }
                    return call(result, use, given);
                  });
        });
  }

  private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private static String stagingTable(BulkLoad load) {
    return load.givingUp().replaceFirst(".* ", "");
  }

  private Connection connect(String user) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + workspace.cluster().port(1) + "/atlas";
    return DriverManager.getConnection(url, user, "secret");
  }

  private List<String> run(String user, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(connect(user))) {
      return client.run(sql);
    }
  }

  /** Returns a load of two files by two writers. The first file has the id 1. */
  private BulkLoad load(String label, String secondId, Connections connections) throws Exception {
    Path first = file("a.csv", "id,lon,lat\n1,1,1\n");
    Path second = file("b.csv", "id,lon,lat\n" + secondId + ",2,2\n");
    List<InputFile> files = Stream.of(first, second).map(f -> new InputFile(f, NO_HINTS)).toList();
    try (Connection connection = connections.open(0)) {
      return new BulkLoad(
          new BulkLoad.WriterGroup(label, 1, 1),
          new FileLoad("t", files, 4326, false, false, null, label).source(connection, 2, 1),
          connections,
          new LoadProgress(_ -> {}));
    }
  }
}
