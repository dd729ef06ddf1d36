package org.geoquilt.cluster.health;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Indirect probes, as in SWIM: a gateway that does not answer at once is also asked through a few
 * workers, and calls follow the route that has answered. So a dead link between two gateways makes
 * neither look silent, and they keep one committer. Thread-safe.
 */
final class GatewayRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayRoutes.class);

  /** This leaves a relay time to connect and answer before the gateway counts as silent. */
  private static final Duration RELAY_DELAY = Duration.ofMillis(75);

  /** All gateways use the same few, or each short pause of one would bring it many connections. */
  private static final int RELAYS = 3;

  private final PeerRoutes routes;
  private final Supplier<Optional<List<Member>>> members;
  private volatile List<String> relays = List.of();

  /** The supplier must not wait, or a slow catalog would make every gateway look silent. */
  GatewayRoutes(RpcClient client, Supplier<Optional<List<Member>>> members) {
    this.members = members;
    routes = new PeerRoutes(client, this::relays, RELAY_DELAY);
  }

  private List<String> relays() {
    members.get().map(GatewayRoutes::chooseRelays).ifPresent(chosen -> relays = chosen);
    return relays;
  }

  /** They are far apart in the list of members, and so seldom fail together. */
  private static List<String> chooseRelays(List<Member> members) {
    List<Member> workers =
        members.stream().filter(each -> each.up() && each.role() == Member.Role.WORKER).toList();
    return IntStream.range(0, workers.isEmpty() ? 0 : RELAYS)
        .mapToObj(place -> workers.get((workers.size() - 1) * place / (RELAYS - 1)).name())
        .distinct()
        .toList();
  }

  /** Asks a question that may be repeated, by whichever route answers first. */
  <Q, A> A ask(String gateway, RpcMethod.Unary<Q, A> method, Q request, Duration limit) {
    return routes.ask(gateway, method, request, limit);
  }

  String routeTo(String gateway) {
    return routes.lastRoute(gateway);
  }

  /** Returns nothing if the call fails, or its caller gives up. */
  <Q, A> Optional<A> call(
      String route,
      String gateway,
      RpcMethod.Unary<Q, A> method,
      Q request,
      Duration limit,
      BooleanSupplier givesUp) {
    try {
      return routes.callUnless(
          route, gateway, method, request, limit, GatewayMonitor.TICK, givesUp);
    } catch (RpcException | SqlException failure) {
      LOG.debug("no answer to {} from {}", method.name(), gateway, failure);
      return Optional.empty();
    }
  }
}
