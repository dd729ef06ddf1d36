package org.geoquilt.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdmissionTest {
  private Admission admission = new Admission(1);
  private final Dispatcher dispatcher =
      new Dispatcher("gateway", null, null, () -> WorkerLoad.NONE);
  private MemoryBudget memory;

  @BeforeEach
  void makeBudget(@TempDir Path directory) {
    memory = MemoryBudget.ofNode(1000, directory);
  }

  private GatewayScope query(String user) {
    Snapshot empty = new Snapshot(1, List.of(), Layout.UNPLACED);
    return new GatewayScope(
        dispatcher, admission, 1, new Principal(user), empty, memory.forQuery());
  }

  private GatewayScope running(String user) {
    GatewayScope query = query(user);
    query.awaitAdmission(false);
    return query;
  }

  private static Future<?> queued(GatewayScope query) {
    FutureTask<Void> entry = new FutureTask<>(() -> query.awaitAdmission(false), null);
    Thread thread = Thread.ofPlatform().daemon().start(entry);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      assertThat(entry).isNotDone();
      Thread.onSpinWait();
    }
    return entry;
  }

  @Test
  void aUsersQueriesTakeTurnsInOrderAndHoldUpNoOtherUserOrKind()
      throws ExecutionException, InterruptedException {
    GatewayScope first = running("ann");
    GatewayScope second = query("ann");
    Future<?> secondEntry = queued(second);
    Future<?> thirdEntry = queued(query("ann"));
    running("bob");
    query("ann").awaitAdmission(true);
    first.awaitAdmission(false);
    assertThat(first.isQueued()).isFalse();
    assertThat(second.isQueued()).isTrue();

    first.leaveAdmission();
    secondEntry.get();
    assertThat(thirdEntry).isNotDone();
    second.leaveAdmission();
    thirdEntry.get();
  }

  @Test
  void aQueuedQueryCanBeCancelled() {
    GatewayScope first = running("ann");
    GatewayScope second = query("ann");
    Future<?> entry = queued(second);
    SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "enough");
    second.cancel(reason);
    assertThatThrownBy(entry::get).hasCause(reason);

    first.leaveAdmission();
    running("ann");
  }

  @Test
  void aCursorThatIsLeftAloneGivesUpItsPlace() {
    running("ann").metered(() -> "its first rows");
    running("ann");
  }

  @Test
  void whileMemoryIsTightAUserWithManyLargeQueriesStartsNoMore()
      throws ExecutionException, InterruptedException {
    admission = new Admission(Admission.MOST_RUNNING);
    MemoryReservation last = null;
    for (int i = 0; i < 8; i++) {
      last = running("ann").memory().reserve("a test");
      last.resize(65);
    }
    Future<?> entry = queued(query("ann"));
    running("bob");
    last.close();
    entry.get();
  }
}
