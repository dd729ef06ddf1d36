package org.geoquilt.bench.peak;

import java.sql.SQLException;
import org.geoquilt.bench.peak.Arrivals.Arrival;

/** Makes the request for each arrival. Thread-safe. */
interface RequestSource {
  /** One request. */
  interface Request {
    /** Does the part that is timed. */
    void send(GatewayLink link) throws SQLException;

    /** Does that part again, after an attempt whose gateway failed. */
    void sendAgain(GatewayLink link) throws SQLException;

    /** Does what must follow on the same connection, whether or not {@link #send} failed. */
    void followUp(GatewayLink link) throws InterruptedException;
  }

  RequestClass classOf(Arrival arrival);

  /** Makes a request before it is due, so that the time to generate its rows is not counted. */
  Request prepare(Arrival arrival);
}
