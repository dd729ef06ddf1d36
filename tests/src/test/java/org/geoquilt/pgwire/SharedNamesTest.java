package org.geoquilt.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutorBase;

/** Portals and cursors share their names, and all gateways know a session's cancel key. */
class SharedNamesTest {
  private static final TestCluster CLUSTER = new TestCluster(2, 1);
  private static final String NUMBERS = "SELECT generate_series(1, 9)";
  private static final int CANCEL_REQUEST = 80877102;

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void testPortalIsACursor() throws SQLException, IOException {
    try (BareClient client = new BareClient(CLUSTER.url(1))) {
      client.query("BEGIN");
      client.open("p", NUMBERS).sync();
      assertThat(client.query("MOVE FORWARD 3 p")).containsExactly("MOVE 3");
      assertThat(client.message('E', "p", 2).sync()).containsExactly("4", "5");
      assertThat(client.open("", "FETCH 1 p").execute("").sync()).containsExactly("6", "FETCH 1");
      assertThat(client.query("CLOSE p; FETCH p")).containsExactly("CLOSE CURSOR", "34000");
      client.query("ROLLBACK; BEGIN");
      client.open("p", NUMBERS).sync();
      assertThat(client.query("DECLARE p CURSOR FOR SELECT 1")).containsExactly("42P03");
    }
  }

  @Test
  void testCursorIsAPortal() throws SQLException, IOException {
    try (BareClient client = new BareClient(CLUSTER.url(1))) {
      client.query("BEGIN; DECLARE c CURSOR FOR " + NUMBERS + "; MOVE 5 c");
      assertThat(client.message('E', "c", 2).sync()).containsExactly("6", "7");
      assertThat(client.execute("c").sync()).containsExactly("8", "9", "SELECT 2");
      assertThat(client.open("c", NUMBERS).sync()).containsExactly("42P03");
    }
  }

  @Test
  void testCursorOutlivesARollbackAfterAFetchThatWasReadInPart() throws SQLException, IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (BareClient client = new BareClient(CLUSTER.url(1))) {
      client.query("BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 200000)");
      int position = 0;
      for (int round = 0; round < 12; round++) {
        int count = random.nextBoolean() ? 1 : random.nextInt(1, 15_000);
        assertThat(client.open("", "FETCH " + count + " c").message('E', "", 1).sync())
            .containsExactly(String.valueOf(position + 1));
        position += count;
        client.query(round < 6 ? "SAVEPOINT s; ROLLBACK TO s" : round == 6 ? "COMMIT" : "ROLLBACK");
      }
    }
  }

  @Test
  void testCloseAllClosesPortals() throws SQLException, IOException {
    try (BareClient client = new BareClient(CLUSTER.url(1))) {
      client.query("BEGIN");
      client.open("p", NUMBERS).sync();
      assertThat(client.open("", "CLOSE ALL").execute("").execute("p").sync())
          .containsExactly("CLOSE CURSOR", "34000");
    }
  }

  @Test
  void testExecuteOfABinaryCursorSendsText() throws SQLException, IOException {
    try (BareClient client = new BareClient(CLUSTER.url(1))) {
      client.query("BEGIN; DECLARE c BINARY CURSOR FOR " + NUMBERS);
      assertThat(client.message('E', "c", 1).sync()).containsExactly("1");
      assertThat(client.query("FETCH c")).containsExactly("\0\0\0\2", "FETCH 1");
    }
  }

  @Test
  void testCancelWorksThroughAnotherGateway() throws Exception {
    try (SqlClient holder = new SqlClient(CLUSTER.connect(1));
        SqlClient waiter = new SqlClient(CLUSTER.connect(1))) {
      holder.run("CREATE TABLE held (n int)");
      holder.run("BEGIN; DROP TABLE held");
      CompletableFuture<String> state =
          CompletableFuture.supplyAsync(
              () -> waiter.failure("TRUNCATE held"), Thread::startVirtualThread);
      String waits = "SELECT count(*) FROM system.queries WHERE state = 'waiting'";
      TestCluster.await(() -> holder.sees(waits, "1"));
      BaseConnection driver = waiter.connection().unwrap(BaseConnection.class);
      Field field = QueryExecutorBase.class.getDeclaredField("cancelKey");
      field.setAccessible(true);
      Object key = field.get(driver.getQueryExecutor());
      int secret = key instanceof byte[] bytes ? ByteBuffer.wrap(bytes).getInt() : (Integer) key;
      cancel(driver.getBackendPID(), secret + 1);
      assertThat(holder.run(waits)).containsExactly("1");
      cancel(driver.getBackendPID(), secret);
      TestCluster.await(state::isDone);
      assertThat(state.join()).isEqualTo("57014");
    }
  }

  private static void cancel(int pid, int secret) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), CLUSTER.port(2))) {
      DataOutputStream request = new DataOutputStream(socket.getOutputStream());
      for (int word : new int[] {4 * Integer.BYTES, CANCEL_REQUEST, pid, secret}) {
        request.writeInt(word);
      }
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }
}
