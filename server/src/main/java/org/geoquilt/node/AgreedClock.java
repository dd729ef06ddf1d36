package org.geoquilt.node;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;

/**
 * A fault-tolerant clock: the median of up to five nodes' clocks, carried forward by this machine's
 * monotonic one. So a minority of wrong clocks changes nothing, even between two polls, and even if
 * this node's own is among them. Thread-safe.
 */
final class AgreedClock implements InstantSource {
  /** The node's own clock is the more precise, so it counts while it is this near the median. */
  static final Duration TOLERANCE = Duration.ofMillis(250);

  /** An answer is wrong by at most half its round trip, which must be within the tolerance. */
  private static final Duration ANSWER_LIMIT = Duration.ofMillis(400);

  static final Duration POLL_PAUSE = Duration.ofMillis(500);
  private static final int MOST_PEERS = 4;

  record WallTime(long micros) {}

  private static final RpcMethod.Unary<EmptyMessage, WallTime> ASK =
      new RpcMethod.Unary<>("node/Clock", EmptyMessage.class, WallTime.class);

  private final InstantSource own;
  private final LongSupplier nanos;

  /** The agreed time at which the monotonic clock showed zero. */
  private volatile Instant origin;

  private volatile List<Supplier<Optional<Instant>>> ensemble = List.of();
  private volatile boolean isSettled;

  AgreedClock(InstantSource own, LongSupplier nanos) {
    this.own = own;
    this.nanos = nanos;
    origin = own.instant().minusNanos(nanos.getAsLong());
  }

  /** Lets the coordinators ask a node's clock. */
  static void serve(Node node) {
    node.server()
        .serve(ASK, _ -> new WallTime(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())));
  }

  /** For a coordinator whose server has yet to start: polls the other coordinators. */
  void pollEnsemble(RpcClient client, List<String> others) {
    ensemble = others.stream().map(name -> clockOf(client, name)).toList();
    if (poll(ensemble) && ensemble.size() > 1) {
      isSettled = true;
    }
  }

  /** Compares clocks as soon as the coordinator has a catalog to find the other nodes in. */
  void settle(Node node) {
    try {
      // A first call may be too slow, since it opens the connection.
      if (node.catalog().lineage().isPresent() && !pollCluster(node)) {
        pollCluster(node);
      }
    } catch (SqlException _) {
      // No other node is up while the catalog awaits its migration.
    }
    isSettled = true;
  }

  /** Whether all has been tried to learn if this node has started with a wrong clock. */
  boolean isSettled() {
    return isSettled;
  }

  /** Polls them, and other members of the cluster to make up the number. */
  boolean pollCluster(Node node) {
    Stream<Supplier<Optional<Instant>>> members =
        node.catalog().members().all().stream()
            .filter(member -> member.up() && member.role() != Member.Role.COORDINATOR)
            // A coordinator's own gateway shares its machine, so gateways come last.
            .sorted(Comparator.comparing(member -> member.role() == Member.Role.GATEWAY))
            .map(member -> clockOf(node.client(), member.name()));
    return poll(Stream.concat(ensemble.stream(), members).limit(MOST_PEERS).toList());
  }

  private static Supplier<Optional<Instant>> clockOf(RpcClient client, String peer) {
    return () -> {
      try {
        WallTime time = client.call(peer, ASK, new EmptyMessage(), ANSWER_LIMIT);
        return Optional.of(Instant.EPOCH.plus(time.micros(), ChronoUnit.MICROS));
      } catch (RpcException | SqlException _) {
        return Optional.empty();
      }
    };
  }

  /**
   * Takes the median of these clocks and its own, if most of them answer. Of an even number it
   * takes the middle one that is nearer to the time so far, so one of two clocks cannot make it
   * jump.
   *
   * @return whether most have answered
   */
  boolean poll(List<Supplier<Optional<Instant>>> peers) {
    Queue<Instant> answers = new ConcurrentLinkedQueue<>();
    try (ExecutorService together = Executors.newVirtualThreadPerTaskExecutor()) {
      peers.forEach(peer -> together.execute(() -> originOf(peer).ifPresent(answers::add)));
    }
    originOf(() -> Optional.of(own.instant())).ifPresent(answers::add);
    List<Instant> sorted = answers.stream().sorted().toList();
    boolean hasMajority = 2 * sorted.size() > peers.size() + 1;
    if (hasMajority) {
      Instant before = origin;
      origin =
          Stream.of(sorted.get((sorted.size() - 1) / 2), sorted.get(sorted.size() / 2))
              .min(Comparator.comparing(middle -> Duration.between(before, middle).abs()))
              .orElseThrow();
    }
    return hasMajority;
  }

  private Optional<Instant> originOf(Supplier<Optional<Instant>> clock) {
    long asked = nanos.getAsLong();
    Optional<Instant> answer = clock.get();
    long took = nanos.getAsLong() - asked;
    return answer
        .filter(_ -> took <= TimeUnit.NANOSECONDS.convert(ANSWER_LIMIT))
        .map(time -> time.minusNanos(asked + took / 2));
  }

  @Override
  public Instant instant() {
    Instant local = own.instant();
    Instant agreed = origin.plusNanos(nanos.getAsLong());
    return Duration.between(local, agreed).abs().compareTo(TOLERANCE) <= 0 ? local : agreed;
  }
}
