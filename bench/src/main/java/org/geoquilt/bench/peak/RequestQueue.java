package org.geoquilt.bench.peak;

import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.bench.peak.Arrivals.Arrival;

/**
 * An open-loop queue: several connections serve one stream of arrivals in order. A request that
 * finds them all busy waits, and that wait counts, which avoids coordinated omission.
 *
 * @param lastSend the time after which no request is begun, even if it has been due for long
 */
record RequestQueue(
    Arrivals arrivals, RequestSource source, WaitTable waits, RunClock clock, double lastSend) {
  /** The pause after an error, without which a closed loop would spin on a dead server. */
  private static final long MILLIS_AFTER_ERROR = 10;

  /**
   * Each further attempt logs in again, so without a backoff they would swamp a cluster's start.
   */
  private static final long MOST_MILLIS_AFTER_ERROR = 640;

  /** So many attempts find a sound gateway, if there is one, and so follow each other quickly. */
  private static final int QUICK_ATTEMPTS = 4;

  /** Sends requests on one connection until there are no more, or it is too late. */
  void serve(GatewayLink link) throws InterruptedException {
    for (Optional<Arrival> next = arrivals.next(); next.isPresent(); next = arrivals.next()) {
      WaitTable.Wait wait = expect(next.get());
      if (clock.now() > lastSend) {
        return;
      }
      RequestSource.Request request = source.prepare(next.get());
      clock.sleepUntil(next.get().due());
      if (isDropped(next.get(), link)) {
        wait.failed(new SQLException("every gateway was silent when it was due", "08001"), false);
      } else {
        send(request, link, wait);
        request.followUp(link);
      }
    }
  }

  /** A late load is never left out, since the next one's ids follow its own. */
  private boolean isDropped(Arrival arrival, GatewayLink link) {
    return source.classOf(arrival) != RequestClass.LATE
        && link.dropsRequestDueAt(clock.nanosAt(arrival.due()));
  }

  private void send(RequestSource.Request request, GatewayLink link, WaitTable.Wait wait)
      throws InterruptedException {
    long pause = MILLIS_AFTER_ERROR;
    boolean again = true;
    for (int attempt = 1; again; attempt++) {
      try {
        if (attempt == 1) {
          request.send(link);
        } else {
          request.sendAgain(link);
        }
        wait.answered(clock.now());
        return;
      } catch (SQLException e) {
        again = link.failsOver(e);
        wait.failed(e, again);
        link.recoverFrom(e);
        Thread.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause));
        pause = attempt < QUICK_ATTEMPTS ? pause : Math.min(2 * pause, MOST_MILLIS_AFTER_ERROR);
      }
    }
  }

  /** Counts the requests that were due but that no connection got to. */
  void missRemaining() {
    for (Optional<Arrival> next = arrivals.next(); next.isPresent(); next = arrivals.next()) {
      expect(next.get());
    }
  }

  private WaitTable.Wait expect(Arrival arrival) {
    return waits.expect(source.classOf(arrival), arrival.due());
  }
}
