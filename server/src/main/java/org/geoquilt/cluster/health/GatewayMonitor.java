package org.geoquilt.cluster.health;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.Relay;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A failure detector: one gateway's verdict on the others, by which it replaces the committer and
 * frees locks. A gateway is probed only while somebody asks for its verdict, so an idle cluster
 * sends nothing. A verdict may be wrong, and nothing that is stored depends on it. Thread-safe.
 */
public final class GatewayMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayMonitor.class);

  /** Silence is counted in ticks of this length, and a waiting caller looks as often. */
  public static final Duration TICK = Duration.ofMillis(50);

  private static final Duration PROBE_LIMIT = Duration.ofSeconds(2);
  private static final Duration WORKER_LIMIT = Duration.ofMillis(250);

  /** The verdicts, from best to worst. */
  public enum Verdict {
    WELL,
    /** It answers, but its epochs stand still for a reason that another gateway would not have. */
    UNFIT,
    /** It has not answered for 300 ms, or for up to a second if it was lately slow. */
    SILENT,
    /** Its port refuses calls, or it has not answered for 1.2 s. */
    LOST;

    public boolean isSilent() {
      return this == SILENT || this == LOST;
    }
  }

  /**
   * What a gateway says of its work as the committer.
   *
   * @param stuck whether an epoch has stopped moving, as it does without the catalog
   * @param awaited the workers that hold up an epoch
   */
  public record Status(boolean stuck, Set<String> awaited) {
    public static final Status WELL = new Status(false, Set.of());
  }

  private record Workers(Set<String> names) {}

  private static final RpcMethod.Unary<EmptyMessage, Status> PROBE =
      new RpcMethod.Unary<>("gateway/Status", EmptyMessage.class, Status.class);

  /** A gateway answers with those of the workers that it reaches. */
  private static final RpcMethod.Unary<Workers, Workers> REACH =
      new RpcMethod.Unary<>("gateway/Reach", Workers.class, Workers.class);

  private final RpcClient client;
  private final GatewayRoutes routes;
  private final Map<String, GatewayState> states = new ConcurrentHashMap<>();

  /** The gateways whose reach is being compared with this one's. */
  private final Set<String> compared = ConcurrentHashMap.newKeySet();

  private volatile Supplier<Status> ownStatus = () -> Status.WELL;
  private volatile BooleanSupplier isCutOff = () -> false;
  private volatile BooleanSupplier wasLatelyCutOff = () -> false;

  /** Creates one that uses no relays. */
  public GatewayMonitor(RpcClient client) {
    this(client, Optional::empty);
  }

  /** The supplier gives the members if that needs no wait. Some of the workers serve as relays. */
  public GatewayMonitor(RpcClient client, Supplier<Optional<List<Member>>> members) {
    this.client = client;
    routes = new GatewayRoutes(client, members);
  }

  /** Has a worker pass on the probes between gateways that have no link. */
  public static void relay(RpcServer server, RpcClient client) {
    Relay.offer(server, client, PROBE);
    Relay.offer(server, client, REACH);
  }

  public void serveOn(RpcServer server) {
    server.serve(PROBE, _ -> ownStatus.get());
    server.serve(REACH, asked -> new Workers(reachedAmong(asked.names())));
  }

  /** Sets what this gateway answers to probes. The supplier must not block. */
  public void report(Supplier<Status> status) {
    ownStatus = status;
  }

  /**
   * Sets how this gateway knows that its own links are bad, and that they are or were just now.
   * Meanwhile it counts no silence of a gateway that has not answered since, or it would return
   * from a cut and depose a committer that has served all others.
   */
  public void distrustSilenceWhile(BooleanSupplier isCutOff, BooleanSupplier wasLatelyCutOff) {
    this.isCutOff = isCutOff;
    this.wasLatelyCutOff = wasLatelyCutOff;
  }

  /** Whether the link to that gateway may still be down, so that no verdict on it is possible. */
  public boolean distrustsSilenceOf(String gateway) {
    return wasLatelyCutOff.getAsBoolean() && !stateOf(gateway).wasHeardSinceOwnCut();
  }

  /** Returns the verdict so far, without waiting, and watches the gateway for a while. */
  public Verdict verdictOn(String gateway) {
    GatewayState state = stateOf(gateway);
    if (state.beginWatch()) {
      Thread.startVirtualThread(() -> watch(gateway, state));
    }
    return state.verdict();
  }

  /**
   * Calls a gateway once. Returns nothing if the call fails, if its route turns out to be dead, or
   * if the caller gives up at some tick. Workers must {@linkplain Relay#offer relay} the method.
   */
  public <Q, A> Optional<A> call(
      String gateway,
      RpcMethod.Unary<Q, A> method,
      Q request,
      Duration limit,
      BooleanSupplier givesUp) {
    return callBy(routes.routeTo(gateway), gateway, method, request, limit, givesUp);
  }

  private <Q, A> Optional<A> callBy(
      String route,
      String gateway,
      RpcMethod.Unary<Q, A> method,
      Q request,
      Duration limit,
      BooleanSupplier givesUp) {
    RouteTrial trial = new RouteTrial(() -> probeBy(route, gateway), stateOf(gateway)::patience);
    return routes.call(
        route,
        gateway,
        method,
        request,
        limit,
        () -> givesUp.getAsBoolean() || trial.isDead(!route.equals(routes.routeTo(gateway))));
  }

  private CompletableFuture<Boolean> probeBy(String route, String gateway) {
    return CompletableFuture.supplyAsync(
            () ->
                routes
                    .call(route, gateway, PROBE, new EmptyMessage(), PROBE_LIMIT, () -> false)
                    .isPresent(),
            Thread::startVirtualThread)
        .exceptionally(_ -> false);
  }

  private GatewayState stateOf(String gateway) {
    return states.computeIfAbsent(gateway, _ -> new GatewayState());
  }

  /**
   * Does the same for a call that may arrive twice, or late. If it gets no answer and another route
   * does, it is sent again by that.
   */
  public <Q, A> Optional<A> callByAnyRoute(
      String gateway,
      RpcMethod.Unary<Q, A> method,
      Q request,
      Duration limit,
      BooleanSupplier givesUp) {
    String route = routes.routeTo(gateway);
    return callBy(route, gateway, method, request, limit, givesUp)
        .or(
            () ->
                !givesUp.getAsBoolean() && answersByAnotherRoute(gateway, route)
                    ? call(gateway, method, request, limit, givesUp)
                    : Optional.empty());
  }

  private boolean answersByAnotherRoute(String gateway, String failed) {
    try {
      if (failed.equals(routes.routeTo(gateway))) {
        routes.ask(gateway, PROBE, new EmptyMessage(), WORKER_LIMIT);
      }
      return !failed.equals(routes.routeTo(gateway));
    } catch (RpcException | SqlException _) {
      return false;
    }
  }

  private void watch(String gateway, GatewayState state) {
    do {
      if (state.beginProbe()) {
        Thread.startVirtualThread(() -> probe(gateway, state));
      }
      Uninterruptibles.sleepUninterruptibly(TICK);
      if (isCutOff.getAsBoolean()) {
        state.noteOwnCut();
      }
      if (distrustsSilenceOf(gateway)) {
        state.forgetSilence();
      }
    } while (state.tick());
  }

  private void probe(String gateway, GatewayState state) {
    long sent = System.nanoTime();
    Status status;
    try {
      status = routes.ask(gateway, PROBE, new EmptyMessage(), PROBE_LIMIT);
    } catch (RuntimeException | VirtualMachineError failure) {
      state.failed(
          failure instanceof RpcException && System.nanoTime() - sent < PROBE_LIMIT.toNanos());
      return;
    }
    int silentTicks = state.answered(status.stuck());
    if (silentTicks > 0) {
      LOG.info(
          "{} was taken for silent, and has answered after {} ms",
          gateway,
          silentTicks * TICK.toMillis());
    }
    if (status.awaited().isEmpty()) {
      state.noteCutOff(false);
    } else if (compared.add(gateway)) {
      try {
        state.noteCutOff(reachesFewer(gateway, status.awaited()));
      } finally {
        compared.remove(gateway);
      }
    }
  }

  /**
   * Returns whether this gateway reaches one of the workers that the other does not. It must do so
   * before and after the other's attempt, since a worker that has paused meanwhile answers neither.
   */
  private boolean reachesFewer(String gateway, Set<String> workers) {
    Set<String> reached = reachedAmong(workers);
    return !reached.isEmpty()
        && call(gateway, REACH, new Workers(reached), PROBE_LIMIT, () -> false)
            .filter(answer -> !reachedAmong(Sets.difference(reached, answer.names())).isEmpty())
            .isPresent();
  }

  private Set<String> reachedAmong(Set<String> workers) {
    Map<String, WorkerStatus> answers =
        client.callAll(workers, WorkerStatus.ASK, new EmptyMessage(), WORKER_LIMIT);
    return Set.copyOf(answers.keySet());
  }
}
