package org.geoquilt.cluster.controller;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Members;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scatter-gather with a deadline: asks many workers at once. A worker that fails, goes down or
 * takes too long is left out of the result: what it was asked may still happen, and the next
 * reports will tell.
 */
class WorkerFanOut {
  /** For a question that reads no rows, or few. */
  static final Duration ANSWER_LIMIT = Duration.ofSeconds(5);

  /** For work in proportion to a disk. */
  static final Duration WORK_LIMIT = Duration.ofHours(1);

  /** A worker that is up but did not answer gets this long in the next few polls. */
  private static final Duration DOUBTFUL_LIMIT = Duration.ofMillis(400);

  private static final int DOUBTFUL_POLLS = 10;
  private static final Duration POLL_PAUSE = Duration.ofMillis(200);
  private static final Logger LOG = LoggerFactory.getLogger(WorkerFanOut.class);

  private final Members members;
  private final Replicas replicas;

  /** Those that did not answer when last asked, with the doubtful polls that are left. */
  private final Map<String, Integer> silent = new ConcurrentHashMap<>();

  private final CopyFailures failures = new CopyFailures();

  WorkerFanOut(Members members, Replicas replicas) {
    this.members = members;
    this.replicas = replicas;
  }

  /** What the workers hold, for a decision that an old discard could not make unsafe. */
  ReplicaReports reports() {
    return reports(0);
  }

  /** No discard that was decided before this catalog version acts on what is reported. */
  ReplicaReports reports(long version) {
    return reports(version, _ -> true);
  }

  /** As {@link #reports()}, of only those that the layout gives some of the keys. */
  ReplicaReports reportsAt(Layout layout, KeyRanges keys) {
    Set<String> holders = new HashSet<>();
    layout.touching(keys).forEach(tile -> holders.addAll(tile.replicas()));
    layout.readCopies().stream()
        .filter(copy -> copy.keys().intersects(keys))
        .forEach(copy -> holders.addAll(copy.readers()));
    return reports(0, holders::contains);
  }

  private ReplicaReports reports(long version, Predicate<String> asked) {
    Map<Boolean, List<String>> up =
        members.workers().stream()
            .filter(Member::isAlive)
            .map(Member::name)
            .filter(asked)
            .collect(Collectors.partitioningBy(worker -> silent.getOrDefault(worker, 0) > 0));
    Function<String, Inventory> ask = worker -> replicas.inventory(worker, version);
    Map<String, Inventory> answers = new TreeMap<>(each(up.get(true), DOUBTFUL_LIMIT, ask));
    answers.putAll(each(up.get(false), ANSWER_LIMIT, ask));
    up.get(true).forEach(worker -> silent.computeIfPresent(worker, (_, left) -> left - 1));
    up.get(false).stream()
        .filter(worker -> !answers.containsKey(worker))
        .forEach(worker -> silent.put(worker, DOUBTFUL_POLLS));
    silent.keySet().removeAll(answers.keySet());
    return new ReplicaReports(answers);
  }

  /**
   * Brings the verdicts up to date, for a decision that gives no grace. Workers that are up, but
   * silent, get two more chances to answer in the usual time.
   */
  void reviewVerdicts() {
    for (int chance = 0; chance < 2; chance++) {
      silent.replaceAll((_, _) -> 0);
      failures.review(reports());
    }
  }

  /** For a new term: who was silent at the end of the last says more about this node than them. */
  void forgetSilence() {
    silent.clear();
    failures.forgiveAll();
  }

  /** What came of the copies that were ordered. */
  CopyFailures failures() {
    return failures;
  }

  /** Whether a worker runs, and answered when it was last asked. */
  boolean isPresent(Member worker) {
    return worker.isAlive() && !silent.containsKey(worker.name());
  }

  /**
   * Only so many workers fetch at once, but any number warm up. A sick one would only keep its
   * peers busy.
   */
  void copy(Map<String, List<Replicas.Copy>> copies, CopyRate rate) {
    copy(copies, rate, () -> {});
  }

  /** The same, calling {@code meanwhile} every moment. If that throws, the copies are cancelled. */
  void copy(Map<String, List<Replicas.Copy>> copies, CopyRate rate, Runnable meanwhile) {
    copy(copies, rate, Maps.transformValues(copies, Replicas.Copy::keysOf), meanwhile);
  }

  /**
   * The same, where each worker warms up for the tasks on some keys, and not on its copies alone.
   */
  void copy(
      Map<String, List<Replicas.Copy>> copies,
      CopyRate rate,
      Map<String, KeyRanges> keysAfter,
      Runnable meanwhile) {
    Semaphore permits = new Semaphore(rate.workers());
    each(
        copies.keySet().stream()
            .filter(worker -> members.named(worker).flatMap(Member::sickness).isEmpty())
            .toList(),
        WORK_LIMIT,
        worker -> {
          permits.acquireUninterruptibly();
          AtomicBoolean hasTurn = new AtomicBoolean(true);
          Runnable endTurn = () -> permits.release(hasTurn.getAndSet(false) ? 1 : 0);
          try {
            if (!Thread.currentThread().isInterrupted()) {
              replicas.copy(
                  worker,
                  copies.get(worker),
                  rate.bytesPerSecond(),
                  keysAfter.getOrDefault(worker, KeyRanges.NONE),
                  endTurn);
            }
            return worker;
          } finally {
            endTurn.run();
          }
        },
        meanwhile);
  }

  /** Lets workers that fetch nothing in a move warm up for the keys that it leaves them. */
  void warmUp(Map<String, KeyRanges> keysAfter, CopyRate rate, Runnable meanwhile) {
    copy(Maps.transformValues(keysAfter, _ -> List.of()), rate, keysAfter, meanwhile);
  }

  void checkpoint(String worker, Replicas.Checkpoints order) {
    checkpoint(Map.of(worker, order), WORK_LIMIT, () -> {});
  }

  /** Calls {@code meanwhile} every moment, which may throw to stop waiting. */
  void checkpoint(Map<String, Replicas.Checkpoints> orders, Duration limit, Runnable meanwhile) {
    each(
        orders.keySet(),
        limit,
        worker -> {
          replicas.checkpoint(worker, orders.get(worker));
          return worker;
        },
        meanwhile);
  }

  void discard(String worker, Replicas.Discard order) {
    each(
        List.of(worker),
        WORK_LIMIT,
        _ -> {
          replicas.discard(worker, order);
          return worker;
        });
  }

  <T> Map<String, T> each(Collection<String> workers, Duration limit, Function<String, T> call) {
    return each(workers, limit, call, () -> {});
  }

  /** The only use of threads and of real time here; the simulation has its own. */
  <T> Map<String, T> each(
      Collection<String> workers, Duration limit, Function<String, T> call, Runnable meanwhile) {
    long deadline = System.nanoTime() + limit.toNanos();
    Map<String, Future<T>> calls = new TreeMap<>();
    for (String worker : workers) {
      FutureTask<T> task = new FutureTask<>(() -> call.apply(worker));
      Thread.ofVirtual().start(task);
      calls.put(worker, task);
    }
    try {
      while (System.nanoTime() - deadline < 0 && !allDone(calls.values())) {
        calls.forEach(this::abandonIfDown);
        meanwhile.run();
      }
    } finally {
      calls.values().forEach(pending -> pending.cancel(true));
    }
    return results(calls);
  }

  private void abandonIfDown(String worker, Future<?> call) {
    if (!members.named(worker).map(Member::isAlive).orElse(false)) {
      call.cancel(true);
    }
  }

  /** Waits a moment at most. */
  private static boolean allDone(Collection<? extends Future<?>> calls) {
    for (Future<?> call : calls) {
      try {
        call.get(POLL_PAUSE.toNanos(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException | CancellationException _) {
        // It is done, and its outcome is read with the others.
      } catch (TimeoutException _) {
        return false;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the controller is stopping");
      }
    }
    return true;
  }

  private static <T> Map<String, T> results(Map<String, Future<T>> calls) {
    Map<String, T> results = new TreeMap<>();
    calls.forEach(
        (worker, call) -> {
          switch (call.state()) {
            case SUCCESS -> results.put(worker, call.resultNow());
            case FAILED -> LOG.warn("{} failed: {}", worker, call.exceptionNow().toString());
            case CANCELLED, RUNNING -> LOG.warn("{} did not answer", worker);
          }
        });
    return results;
  }
}
