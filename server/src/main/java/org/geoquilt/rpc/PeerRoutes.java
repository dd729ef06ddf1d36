package org.geoquilt.rpc;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Overlay routing: reaches peers in spite of dead links, through a {@link Relay} where need be.
 * Among hundreds of machines some pair is always cut off, and work that only one peer can do must
 * still get done.
 *
 * <p>A short question finds the way, and the longer calls that follow it go the same way. A route
 * is the name of the node that is called: a relay's, or the peer's own. Thread-safe.
 */
public final class PeerRoutes {
  /** After this long without an answer, relays are tried. A busy peer should answer sooner. */
  public static final Duration RELAY_DELAY = Duration.ofSeconds(2);

  private static final int RELAYS_A_WAVE = 3;

  /** A peer that is dead costs no more calls than so many waves of them. */
  private static final int WAVES = 3;

  /** When every peer is slow, the search for relays must not add much to their work. */
  private static final int MOST_TRIALS = 16 * RELAYS_A_WAVE;

  private final RpcClient client;
  private final Supplier<List<String>> relays;
  private final Duration relayDelay;
  private final Map<String, String> lastRoutes = new ConcurrentHashMap<>();
  private final Semaphore trials = new Semaphore(MOST_TRIALS);

  /** The supplier names the nodes that may relay. It is asked only when a link seems dead. */
  public PeerRoutes(RpcClient client, Supplier<List<String>> relays) {
    this(client, relays, RELAY_DELAY);
  }

  /** Does the same for a caller that tries relays after another delay. */
  public PeerRoutes(RpcClient client, Supplier<List<String>> relays, Duration relayDelay) {
    this.client = client;
    this.relays = relays;
    this.relayDelay = relayDelay;
  }

  /** Asks a question that is quick and may be repeated, by whichever route answers first. */
  public <Q, A> A ask(String peer, RpcMethod.Unary<Q, A> method, Q request, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    Race<A> race =
        new Race<>(
            peer,
            route ->
                call(route, peer, method, request, Duration.ofNanos(deadline - System.nanoTime())));
    try {
      return race.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RpcException(peer, "interrupted", e);
    } finally {
      race.attempts.forEach(attempt -> attempt.cancel(true));
    }
  }

  /** Calls by the route that last answered. */
  public <Q, A> A call(String peer, RpcMethod.Unary<Q, A> method, Q request, Duration limit) {
    return call(lastRoute(peer), peer, method, request, limit);
  }

  /** Does as {@link RpcClient#callUnless}, by the given route. */
  public <Q, A> Optional<A> callUnless(
      String route,
      String peer,
      RpcMethod.Unary<Q, A> method,
      Q request,
      Duration limit,
      Duration pause,
      BooleanSupplier givesUp) {
    return route.equals(peer)
        ? client.callUnless(peer, method, request, limit, pause, givesUp)
        : client.callUnless(
            route, Relay.unary(method), Relay.order(peer, method, request), limit, pause, givesUp);
  }

  /** Starts a call by the route that last answered. */
  public <Q, A> OutgoingCall<?, A> open(
      String peer, RpcMethod.ServerStreaming<Q, A> method, Q request) {
    String route = lastRoute(peer);
    return route.equals(peer)
        ? client.open(peer, method, request)
        : Relay.open(client, route, peer, method, request);
  }

  /** Returns the route that last answered a question, or else the peer's own. */
  public String lastRoute(String peer) {
    return lastRoutes.getOrDefault(peer, peer);
  }

  private <Q, A> A call(
      String route, String peer, RpcMethod.Unary<Q, A> method, Q request, Duration limit) {
    return route.equals(peer)
        ? client.call(peer, method, request, limit)
        : client.call(route, Relay.unary(method), Relay.order(peer, method, request), limit);
  }

  private record Arrival<A>(String route, A answer) {}

  /** One question on its way. The direct link always takes part, so it wins again when mended. */
  private final class Race<A> {
    private final String peer;
    private final Function<String, A> askBy;
    private final CompletionService<Arrival<A>> ended =
        new ExecutorCompletionService<>(Thread::startVirtualThread);
    private final List<Future<Arrival<A>>> attempts = new ArrayList<>();
    private int failed;

    Race(String peer, Function<String, A> askBy) {
      this.peer = peer;
      this.askBy = askBy;
    }

    /** Tries further relays whenever all attempts have failed, or none has answered in time. */
    A run() throws InterruptedException {
      Stream.of(peer, lastRoute(peer))
          .distinct()
          .forEach(route -> attempts.add(ended.submit(() -> arrive(route))));
      Optional<Arrival<A>> first = awaitFirst(relayDelay);
      Iterator<List<String>> waves = first.isEmpty() ? waves() : Collections.emptyIterator();
      while (first.isEmpty() && waves.hasNext()) {
        waves.next().forEach(relay -> attempts.add(ended.submit(() -> trial(relay))));
        first = awaitFirst(relayDelay.dividedBy(2));
      }
      if (first.isEmpty()) {
        // Each attempt ends at the caller's limit.
        first = awaitFirst(Duration.ofDays(1));
      }
      if (first.isPresent()) {
        lastRoutes.put(peer, first.get().route);
        return first.get().answer;
      }
      Throwable direct = attempts.getFirst().exceptionNow();
      Throwables.throwIfUnchecked(direct);
      throw new IllegalStateException(direct);
    }

    /** Returns nothing once all attempts have failed, or the time is over. */
    private Optional<Arrival<A>> awaitFirst(Duration time) throws InterruptedException {
      long until = System.nanoTime() + time.toNanos();
      for (; failed < attempts.size(); failed++) {
        Future<Arrival<A>> next = ended.poll(until - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (next == null) {
          break;
        } else if (next.state() == Future.State.SUCCESS) {
          return Optional.of(next.resultNow());
        }
      }
      return Optional.empty();
    }

    private Iterator<List<String>> waves() {
      List<String> others = new ArrayList<>(relays.get());
      others.remove(peer);
      Collections.shuffle(others);
      return Iterables.partition(Iterables.limit(others, WAVES * RELAYS_A_WAVE), RELAYS_A_WAVE)
          .iterator();
    }

    private Arrival<A> trial(String relay) throws InterruptedException {
      trials.acquire();
      try {
        return arrive(relay);
      } finally {
        trials.release();
      }
    }

    private Arrival<A> arrive(String route) {
      return new Arrival<>(route, askBy.apply(route));
    }
  }
}
