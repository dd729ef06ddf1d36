package org.geoquilt.node;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.geoquilt.cluster.health.CachedClusterDirectory;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.WorkerStatus;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's active health check of itself: it probes the catalog and the workers, and feeds the
 * answers to an {@link IsolationDetector}. A healthy gateway sends one read and one call a tick,
 * whatever the size of the cluster. See journal/half-alive-gateways.md.
 */
final class GatewayReadiness {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayReadiness.class);

  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(2);

  /** Beyond this, TCP would try an old connection again later than a new one. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(3);

  /** With a third of the workers silent, a sample of this size misses once in 6,500 times. */
  private static final int WORKERS_SAMPLED = 8;

  /** Each of them that is fit costs the catalog a write. */
  private static final int GATEWAYS_SAMPLED = 2;

  /** So many rounds of calls of one kind may be open at once, which covers an answer's limit. */
  private static final int MOST_ROUNDS = 10;

  private record Fitness(boolean fit) {}

  private static final RpcMethod.Unary<EmptyMessage, EmptyMessage> PING =
      new RpcMethod.Unary<>("gateway/Ping", EmptyMessage.class, EmptyMessage.class);

  private static final RpcMethod.Unary<EmptyMessage, Fitness> FITNESS =
      new RpcMethod.Unary<>("gateway/Fitness", EmptyMessage.class, Fitness.class);

  private final Node node;
  private final ZooKeeperStore store;
  private final ClusterDirectory directory;
  private final IsolationDetector detector;
  private final Semaphore catalogRounds = new Semaphore(1);
  private final Semaphore workerRounds = new Semaphore(MOST_ROUNDS);
  private final Semaphore pingRounds = new Semaphore(MOST_ROUNDS);
  private final Semaphore fitnessRounds = new Semaphore(MOST_ROUNDS);

  /** The worker that was first to answer a round. It alone is asked for as long as it answers. */
  private volatile Optional<String> promptWorker = Optional.empty();

  private final AtomicBoolean wasAnswered = new AtomicBoolean();
  private Optional<String> logged = Optional.empty();

  private GatewayReadiness(Node node, ZooKeeperStore store) {
    this.node = node;
    this.store = store;
    directory = CachedClusterDirectory.forGateway(node.catalog());
    detector = node.isolation();
  }

  /** Probes from the moment at which the connected node serves. */
  static void start(Node node, ZooKeeperStore store) {
    GatewayReadiness readiness = new GatewayReadiness(node, store);
    node.server().serve(PING, _ -> new EmptyMessage());
    node.server().serve(FITNESS, _ -> new Fitness(readiness.isFit()));
    node.repeat("probe the catalog and the workers", TICK, readiness::tick);
    node.watchForPauses();
  }

  private boolean isServing() {
    return node.directory().status().equals(NodeStatus.SERVING);
  }

  private void tick() {
    if (!isServing()) {
      return;
    }
    detector.tick();
    Optional<String> trouble = detector.whyNotReady();
    if (!trouble.equals(logged)) {
      logged = trouble;
      LOG.warn("{} is {}", node.name(), trouble.orElse("no longer cut off"));
    }
    if (detector.hearsNoWorker()) {
      node.client().replaceConnectionsSilentFor(LONGEST_SILENCE);
    }
    if (detector.isInDoubt()) {
      beginRound(pingRounds, this::pingGateways);
      beginRound(fitnessRounds, this::seekFitGateway);
    }
    beginRound(catalogRounds, this::probeCatalog);
    beginRound(workerRounds, this::probeWorkers);
  }

  private static void beginRound(Semaphore rounds, Runnable round) {
    if (rounds.tryAcquire()) {
      Thread.startVirtualThread(
          () -> {
            try {
              round.run();
            } catch (SqlException unanswered) {
              LOG.debug("a round of probes has failed", unanswered);
            } finally {
              rounds.release();
            }
          });
    }
  }

  /** A read waits behind the session's writes, so it also finds a server that cannot commit. */
  private void probeCatalog() {
    var _ = store.read("/");
    detector.catalogAnswered();
  }

  private void probeWorkers() {
    Set<String> live = directory.liveWorkers();
    if (live.isEmpty()) {
      // The whole cluster lacks workers, and its administrator needs a gateway to find that out.
      detector.workerAnswered();
    }
    boolean keeps = wasAnswered.getAndSet(false);
    forEachAtOnce(
        promptWorker
            .filter(worker -> keeps && live.contains(worker))
            .map(Set::of)
            .orElseGet(() -> sample(live, WORKERS_SAMPLED)),
        worker -> {
          if (ask(worker, WorkerStatus.ASK).isPresent()) {
            detector.workerAnswered();
            if (!wasAnswered.getAndSet(true)) {
              promptWorker = Optional.of(worker);
            }
          }
        });
  }

  private void pingGateways() {
    Set<String> others = otherGateways();
    AtomicInteger answers = new AtomicInteger();
    forEachAtOnce(
        others,
        gateway -> {
          if (ask(gateway, PING).isPresent() && 2 * answers.incrementAndGet() >= others.size()) {
            detector.mostGatewaysAnswered();
          }
        });
  }

  private void seekFitGateway() {
    forEachAtOnce(
        sample(otherGateways(), GATEWAYS_SAMPLED),
        gateway -> {
          if (ask(gateway, FITNESS).filter(Fitness::fit).isPresent()) {
            detector.anotherGatewayWasFit();
          }
        });
  }

  /** It tries a commit, since an idle gateway can still read a catalog that commits nothing. */
  private boolean isFit() {
    return isServing()
        && !detector.isInDoubt()
        && promptWorker.flatMap(worker -> ask(worker, WorkerStatus.ASK)).isPresent()
        && store.canCommit();
  }

  private Set<String> otherGateways() {
    return Sets.difference(directory.liveGateways(), Set.of(node.name())).immutableCopy();
  }

  private <A> Optional<A> ask(String peer, RpcMethod.Unary<EmptyMessage, A> method) {
    try {
      return Optional.of(node.client().call(peer, method, new EmptyMessage(), ANSWER_LIMIT));
    } catch (RpcException | SqlException unanswered) {
      LOG.debug("no answer to {} from {}", method.name(), peer, unanswered);
      return Optional.empty();
    }
  }

  /** Each answer counts as it arrives, and does not wait for the peers that are silent. */
  private static void forEachAtOnce(Set<String> peers, Consumer<String> probe) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      peers.forEach(peer -> threads.execute(() -> probe.accept(peer)));
    }
  }

  private static Set<String> sample(Set<String> names, int most) {
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled);
    return Set.copyOf(shuffled.subList(0, Math.min(most, shuffled.size())));
  }
}
