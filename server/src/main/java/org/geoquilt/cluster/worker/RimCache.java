package org.geoquilt.cluster.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.dispatch.QueryScope;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.index.JoinIndexPrebuild;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Rim;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.Layout;

/**
 * Ghost cells, on demand: a worker's copies of the shapes just beyond its border. Keys that its
 * tasks have asked a neighbour about twice are copied in the background, and a warm-up copies those
 * that they are likely to ask about. From then on the worker fetches each change at those keys
 * once, when the first task needs it. See journal/rims.md. Thread-safe.
 */
public final class RimCache {
  /** How often {@link #refresh} is to be called. */
  public static final Duration REFRESH_PAUSE = Duration.ofMillis(200);

  /** What all rims together may take of the heap. */
  public static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final Duration IDLE_LIMIT = Duration.ofMinutes(10);

  private static final Duration RESTORED_TIME = Duration.ofMinutes(2);

  /** A task waits this long for the changes. Then it asks the neighbours about those keys. */
  private static final Duration MOST_WAIT = Duration.ofSeconds(1);

  /** Where copies come from. */
  public interface Fetch {
    Optional<Rim.Copy> copy(String peer, ChangeLog log, long after, KeyRanges keys, long mostBytes);
  }

  /** Logs that agree in these differ only by changes and pending parts. */
  private record History(long storage, int timeline, long floor, List<AddedColumn> added) {
    History(ChangeLog log) {
      this(log.storage(), log.timeline(), log.floor(), log.addedColumns());
    }
  }

  private final SegmentStore store;
  private final Dispatcher dispatcher;
  private final DerivedDataCache cache;
  private final BackgroundBudget budget;
  private final Map<History, TableRim> tables = new ConcurrentHashMap<>();

  /** It is null, and nothing is copied, until {@link #fetchBy} has been called. */
  private volatile RimSource source;

  private volatile long restoredUntil = System.nanoTime();

  RimCache(
      SegmentStore store, Dispatcher dispatcher, DerivedDataCache cache, BackgroundBudget budget) {
    this.budget = budget;
    this.cache = cache;
    this.store = store;
    this.dispatcher = dispatcher;
  }

  public void fetchBy(Fetch fetch) {
    source = new RimSource(fetch, dispatcher);
  }

  /**
   * Adds to the worker's own view of a log the copies that are true of it. It may wait for them.
   */
  TableSegments extend(ChangeLog log, TableSegments own, QueryScope task) {
    TableRim table = log.delta().isPresent() ? null : tables.get(new History(log));
    if (table == null) {
      return own;
    }
    long deadline = System.nanoTime() + MOST_WAIT.toNanos();
    while (table.isBehind(log) && System.nanoTime() - deadline < 0) {
      Future<Void> fetched = table.catchUp(log);
      task.await(() -> awaitUntil(fetched, deadline));
    }
    return own.with(table.view(log, own.held()));
  }

  private static Void awaitUntil(Future<Void> end, long deadline) throws InterruptedException {
    try {
      return end.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      return null;
    }
  }

  /** Notes that a task had to ask another worker about a table at these keys. */
  void noteMiss(ChangeLog log, KeyRanges keys) {
    if (source != null && log.version() > log.floor() && !keys.isEmpty()) {
      rimOf(log).noteMiss(log, keys);
    }
  }

  /**
   * Copies a table's rows at some keys now, before any task has asked. Such guesses leave a quarter
   * of the room to the keys that tasks miss. The checkpoint may pause, or throw to stop.
   */
  public void copyAhead(ChangeLog log, KeyRanges keys, Runnable checkpoint) {
    long room = MOST_BYTES / 4 * 3 - bytes();
    if (source != null && log.version() > log.floor() && !keys.isEmpty() && room > 0) {
      // A worker learns who its neighbours are only when it has to ask them.
      Layout _ = dispatcher.directory().refreshLayout();
      rimOf(log).copyAhead(log, keys, room, checkpoint);
    }
  }

  /** Returns a text that is equal only for the logs that one rim can serve, in any process. */
  public static String historyOf(ChangeLog log) {
    return new History(log).toString();
  }

  /** Returns the rims that have any keys, by their {@linkplain #historyOf histories}. */
  public Map<String, Rim> byHistory() {
    Map<String, Rim> rims = new HashMap<>();
    tables.forEach((history, table) -> rims.put(history.toString(), table.current()));
    rims.values().removeIf(rim -> rim.keys().isEmpty());
    return rims;
  }

  /** Takes the rim that an earlier process had of a log's history. It may wait for neighbours. */
  public void restore(ChangeLog log, Rim stored) {
    if (source != null) {
      restoredUntil = System.nanoTime() + RESTORED_TIME.toNanos();
      Layout _ = dispatcher.directory().refreshLayout();
      rimOf(log).restore(stored, log);
    }
  }

  /** Whether the rims have lately come from files, and so are those that queries have needed. */
  public boolean areJustRestored() {
    return System.nanoTime() - restoredUntil < 0;
  }

  private TableRim rimOf(ChangeLog log) {
    return tables.computeIfAbsent(
        new History(log),
        _ ->
            new TableRim(
                log,
                after -> store.layers().changesAfter(log.storage(), after),
                store.spools().scratch(),
                source,
                () -> MOST_BYTES - bytes(),
                this::carryIndexes));
  }

  /** Makes room, by dropping the rims of tables that have gone. */
  public void forgetAllBut(List<ChangeLog> logs) {
    List<History> present = logs.stream().map(History::new).toList();
    tables.forEach(
        (history, table) -> {
          if (!present.contains(history) && tables.remove(history, table)) {
            table.close();
          }
        });
  }

  /** Counts the rims of these tables as used just now. */
  public void keep(List<ChangeLog> logs) {
    logs.stream()
        .map(log -> tables.get(new History(log)))
        .filter(Objects::nonNull)
        .forEach(table -> table.usedAt = System.nanoTime());
  }

  /** Copies the keys that are wanted, and forgets the tables that are not. For one thread. */
  public void refresh() {
    tables.forEach(
        (history, table) -> {
          if (System.nanoTime() - table.usedAt > IDLE_LIMIT.toNanos()) {
            tables.remove(history);
            table.close();
          } else {
            table.refresh();
          }
        });
  }

  private void carryIndexes(List<SegmentFile> sources, SegmentFile merged) {
    try (SegmentRefs refs = store.newRefs()) {
      List<Segment> others = new ArrayList<>(strataOf(refs.all()));
      others.addAll(segments());
      Runnable pause = budget.throttle();
      for (Segment heir : merged.strata()) {
        JoinIndexPrebuild.inherit(heir, strataOf(sources), others, cache, pause);
      }
    }
  }

  /** Returns the copies' segments of rows, as joins read them. */
  public List<Segment> segments() {
    return tables.values().stream().flatMap(table -> strataOf(table.rows()).stream()).toList();
  }

  /** Returns those of one table. */
  public List<Segment> segments(ChangeLog log) {
    TableRim table = tables.get(new History(log));
    return table == null ? List.of() : strataOf(table.rows());
  }

  private static List<Segment> strataOf(List<SegmentFile> files) {
    return files.stream().<Segment>flatMap(file -> file.strata().stream()).toList();
  }

  /** The size of all copies. */
  public long bytes() {
    return tables.values().stream().mapToLong(TableRim::bytes).sum();
  }
}
