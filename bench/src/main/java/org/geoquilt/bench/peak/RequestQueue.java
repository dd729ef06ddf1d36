package org.geoquilt.bench.peak;

import java.sql.SQLException;
import java.util.Optional;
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

  /** Sends requests on one connection until there are no more, or it is too late. */
  void serve(GatewayLink link) throws InterruptedException {
    for (Optional<Arrival> next = arrivals.next(); next.isPresent(); next = arrivals.next()) {
      WaitTable.Wait wait = expect(next.get());
      if (clock.now() > lastSend) {
        return;
      }
      RequestSource.Request request = source.prepare(next.get());
      clock.sleepUntil(next.get().due());
      send(request, link, wait);
      request.followUp(link);
    }
  }

  private void send(RequestSource.Request request, GatewayLink link, WaitTable.Wait wait)
      throws InterruptedException {
    for (boolean first = true, again = true; again; first = false) {
      try {
        if (first) {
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
        Thread.sleep(MILLIS_AFTER_ERROR);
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
