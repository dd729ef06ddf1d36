package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.geoquilt.cluster.dispatch.Task;
import org.geoquilt.cluster.dispatch.TaskReply;
import org.geoquilt.rpc.OutgoingCall;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The only worker runs every task in a sandbox. */
@Tag("slow")
class TaskSandboxTest {
  private final TestCluster cluster = new TestCluster(1, 1);
  private volatile Runnable afterEachReply = () -> {};

  @BeforeEach
  void loadAndDivert() throws SQLException {
    run("CREATE TABLE t AS SELECT n, ST_Point(n, n) AS geom FROM generate_series(1, 100) n");
    Node worker = cluster.node("worker-1");
    worker
        .server()
        .serve(
            Task.RUN,
            (task, caller) -> {
              try (OutgoingCall<Task, TaskReply> call =
                  worker.client().open(worker.name(), Task.RUN_IN_SANDBOX, task)) {
                for (TaskReply reply = call.next(); reply != null; reply = call.next()) {
                  caller.send(reply);
                  afterEachReply.run();
                }
              }
            });
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void itReadsTheWorkersRowsAndWhatItWritesOutlivesIt() throws SQLException {
    run("INSERT INTO t SELECT n + 100, geom FROM t");

    assertThat(run("SELECT sum(a.n) FROM t a JOIN t b ON ST_Intersects(a.geom, b.geom)"))
        .isEqualTo(200 * 201);
  }

  @Test
  void aTaskThatKillsItsProcessFailsAndLeavesTheWorker() throws SQLException {
    List<ProcessHandle> earlier = ProcessHandle.current().children().toList();
    afterEachReply =
        () ->
            ProcessHandle.current()
                .children()
                .filter(child -> !earlier.contains(child))
                .forEach(ProcessHandle::destroyForcibly);

    assertThatThrownBy(
            () ->
                run(
                    "SELECT count(*) FROM t, generate_series(1, 100000) i WHERE md5(repeat((n + i)::text, 100000)) = ''"))
        .hasFieldOrPropertyWithValue("SQLState", "53000");
    afterEachReply = () -> {};
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo(5050);
  }

  private long run(String sql) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return statement.getUpdateCount();
      }
      try (ResultSet rows = statement.getResultSet()) {
        assertThat(rows.next()).isTrue();
        return rows.getLong(1);
      }
    }
  }
}
