package org.geoquilt.console;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.Headers;
import java.util.Optional;

/**
 * A check of Host and Origin, against request forgery and DNS rebinding: keeps other sites from
 * using an analyst's browser as their way into the cluster.
 *
 * @param hostName the only name, other than localhost, that may lead to this console
 * @param certified whether the browser checks the name against a certificate, so that any will do
 */
record OriginGuard(String hostName, boolean certified) {
  /** A browser sends it for another site only if the server consents, which this one never does. */
  static final String OWN_HEADER = "Geoquilt-Console";

  Optional<String> objection(String path, Headers headers) {
    String host = headers.getFirst("Host");
    if (host == null || !(certified || isOwn(host))) {
      return Optional.of("open the console by its IP address, as localhost, or as " + hostName);
    }
    String origin = headers.getFirst("Origin");
    if (origin != null && !origin.equals("http://" + host) && !origin.equals("https://" + host)) {
      return Optional.of("the console does not answer other sites");
    }
    if (path.startsWith("/api/") && !headers.containsKey(OWN_HEADER)) {
      return Optional.of("the header " + OWN_HEADER + " is missing");
    }
    return Optional.empty();
  }

  /** Any other name could be an attacker's, made to resolve to this machine. Tunnels move ports. */
  private boolean isOwn(String authority) {
    try {
      String host = HostAndPort.fromString(authority).getHost();
      return InetAddresses.isInetAddress(host)
          || host.equalsIgnoreCase("localhost")
          || host.equalsIgnoreCase(hostName);
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
