package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.UserStore;
import org.geoquilt.node.TestCluster;
import org.geoquilt.runtime.Checkpoint;
import org.junit.jupiter.api.Test;

/** A session that notices a change of the users passes its own cancellation on to nobody. */
class ForeignCancellationTest extends RightsFixture {
  ForeignCancellationTest() {
    super(new TestCluster(1));
  }

  /** The watchdog takes a thread for overdue well before this. */
  private static final Duration BUSY = Duration.ofMillis(200);

  @Test
  void testCursorsOutliveTheCancelledThreadThatChecksTheirRights() throws SQLException {
    createNests("nests", "NOT rare");
    ann.run("BEGIN");
    for (int cursor = 0; cursor < 40; cursor++) {
      ann.run("DECLARE c%d CURSOR FOR SELECT species FROM nests".formatted(cursor));
    }
    UserStore users = cluster.gateway(1).catalog().users();
    Thread cancelled = Thread.currentThread();
    AtomicBoolean noticed = new AtomicBoolean();
    // Listeners run in any order. These make the thread overdue, as a busy gateway does.
    for (int listener = 0; listener < 10; listener++) {
      Runnable _ =
          users.listen(
              () -> {
                if (Thread.currentThread().equals(cancelled)) {
                  noticed.set(true);
                  for (long start = System.nanoTime();
                      System.nanoTime() - start < BUSY.toNanos(); ) {
                    Thread.onSpinWait();
                  }
                }
              });
    }

    // The gateway's own thread may notice a change first.
    for (int limit = 1; !noticed.get(); limit++) {
      int next = 100 + limit;
      cluster
          .catalog()
          .users()
          .update(all -> all.change("leo", leo -> leo.withConnectionLimit(next)));
      Checkpoint.during(
          () -> {
            throw new SqlException(SqlState.INVALID_AUTHORIZATION, "user \"other\" was dropped");
          },
          () -> {
            users.refresh();
            return null;
          });
    }

    for (int cursor = 0; cursor < 40; cursor++) {
      assertThat(ann.run("FETCH c" + cursor)).containsExactly("crow");
    }
  }
}
