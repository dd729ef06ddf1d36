package org.geoquilt.cluster.controller;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;

/**
 * Live migration: brings the cluster to a layout by copying, catching up and cutting over. The old
 * copies are left to garbage collection.
 *
 * <p>Copying may take hours, and repair must not wait for it. So a move fails with 58000, to be
 * planned anew, when a worker is given up meanwhile, or a tile is left on its last replica.
 */
final class TileMover {
  /** Rounds of catching up with loads that commit during the move. */
  private static final int ROUNDS = 3;

  /** Tiles are shared only for a short round, since a load then has less room for failures. */
  private static final int MOST_COMMITS_TO_SHARE = 64;

  /** The last three attempts at a join have priority over loads, which pause meanwhile. */
  private static final int ATTEMPTS_TO_JOIN = 7;

  private final Catalog catalog;
  private final Lease term;
  private final WorkerFanOut fanOut;
  private final FailureDetector detector;
  private final Consumer<Layout> meanwhile;
  private Set<String> missedAtLastRepair = Set.of();

  /** Calls {@code meanwhile} often while it waits for copies, with the layout that they are for. */
  TileMover(
      Catalog catalog,
      Lease term,
      WorkerFanOut fanOut,
      FailureDetector detector,
      Consumer<Layout> meanwhile) {
    this.catalog = catalog;
    this.term = term;
    this.fanOut = fanOut;
    this.detector = detector;
    this.meanwhile = meanwhile;
  }

  /**
   * Says for which absent workers an urgent repair has been tried. Moves do not give way for those
   * again, or a repair that cannot succeed would stop them all.
   */
  void noteUrgentRepair(Set<String> missed) {
    missedAtLastRepair = missed;
  }

  /**
   * Moves every tile that can be moved safely, and says whether that was all of them.
   *
   * @param rate of the bulk. The tiles of workers that have been given up go first, at a rate of
   *     their own. What is loaded meanwhile is fetched at full speed
   */
  boolean move(Layout target, CopyRate rate) {
    unshare();
    Layout current = catalog.latest().layout();
    Layout repaired = Cutover.without(detector.givenUp(current), current, target);
    if (!repaired.equals(current)) {
      Snapshot before = begin(repaired);
      fill(
          repaired,
          before,
          before.keptLogs(),
          rate.equals(CopyRate.UNLIMITED) ? rate : CopyRate.REBUILD);
      catchUp(repaired);
    }
    Snapshot start = begin(target);
    List<ChangeLog> logs = new ArrayList<>(start.keptLogs());
    logs.addAll(handover(target).logs());
    // A tile's only copy is one fault from loss.
    boolean endangered = current.tiles().stream().anyMatch(tile -> tile.replicas().size() == 1);
    fill(target, start, logs, endangered ? CopyRate.UNLIMITED : rate);
    return catchUp(target);
  }

  /**
   * Fills the replicas of the present layout, and says whether open transactions can now do without
   * the drained workers.
   *
   * @param rate of what is handed over
   */
  boolean complete(CopyRate rate) {
    Snapshot latest = catalog.latest();
    Handover handover = handover(latest.layout());
    fill(latest.layout(), latest, latest.keptLogs(), CopyRate.UNLIMITED);
    return handover.logs().isEmpty()
        || handover.isDone(fill(latest.layout(), latest, handover.logs(), rate));
  }

  /**
   * A new version puts every earlier discard, of any controller, behind the reports that follow.
   */
  private Snapshot begin(Layout target) {
    return catalog.update(
        term,
        base -> {
          Layout layout =
              base.keptLogs().isEmpty() ? base.layout() : Cutover.widened(base.layout(), target);
          return new CatalogChange(base.withVersion(base.version() + 1).withLayout(layout));
        });
  }

  private Handover handover(Layout layout) {
    return Handover.to(layout, catalog.members().workers(), fanOut.reports(), catalog.retention());
  }

  /** Returns whether all rows are on the target's replicas, though some tiles may stay unjoined. */
  private boolean catchUp(Layout target) {
    Layout reached = moveBesideLoads(target);
    if (!Cutover.unjoined(reached, target).equals(target)) {
      reached = join(target);
    }
    return isPlaced(reached, target);
  }

  private static boolean isPlaced(Layout layout, Layout target) {
    return layout.equals(Cutover.unjoined(layout, target));
  }

  /**
   * Joins tiles by reports on the very version that the join follows. No later load can be trusted
   * here, since its quorum may be another one in each of the small tiles.
   */
  private Layout join(Layout target) {
    Snapshot copied = catalog.latest();
    fill(target, copied, copied.keptLogs(), CopyRate.UNLIMITED);
    AtomicInteger attempts = new AtomicInteger();
    Function<Snapshot, CatalogChange> decide =
        base ->
            attempts.incrementAndGet() > ATTEMPTS_TO_JOIN
                ? new CatalogChange(base)
                : cutOver(base, target, fanOut.reports(base.version()), base.version());
    return catalog.update(term, decide).layout();
  }

  /**
   * Cuts over where no load has come since the last copy. If loads keep coming, the other tiles are
   * {@linkplain Cutover#shared shared} for one more round, so that no load need wait.
   */
  private Layout moveBesideLoads(Layout target) {
    for (int round = 1; ; round++) {
      Snapshot copied = catalog.latest();
      ReplicaReports reports = fill(target, copied, copied.keptLogs(), CopyRate.UNLIMITED);
      Snapshot committed =
          catalog.update(term, base -> cutOver(base, target, reports, copied.version()));
      Layout ready =
          Cutover.towards(
              committed.layout(), target, requiredLogs(reports, copied, copied.version()), reports);
      if (ready.equals(committed.layout())) {
        return ready;
      }
      boolean isClose =
          round > 1 || committed.version() - copied.version() <= MOST_COMMITS_TO_SHARE;
      if (isClose && (isPlaced(cutOverJointly(ready), target) || round == ROUNDS)) {
        return catalog.latest().layout();
      }
    }
  }

  /** Tiles that are to be joined only move here; see {@link #join}. */
  private Layout cutOverJointly(Layout ready) {
    Layout before = catalog.latest().layout();
    Layout next = Cutover.unjoined(before, ready);
    Layout shared = Cutover.shared(before, next);
    // Each shared tile gets a quorum of its own, so a split stays even where the move is given up.
    Layout split = Cutover.unjoined(next, before);
    Map<String, Long> incarnations = incarnations(catalog.members().workers());
    Snapshot joined = catalog.update(term, base -> new CatalogChange(base.withLayout(shared)));
    ReplicaReports reports = fill(next, joined, joined.keptLogs(), CopyRate.UNLIMITED);
    Function<Snapshot, CatalogChange> decide =
        base -> {
          // A quorum of the new replicas has synced each later change. That holds only while no
          // worker restarts, whether it has reported or not, since it may come back without its
          // disk.
          List<Member> workers = catalog.members().workers();
          boolean noneRestarted =
              incarnations(workers).entrySet().containsAll(incarnations.entrySet());
          List<ChangeLog> all = requiredLogs(reports, base, joined.version());
          List<ChangeLog> logs = noneRestarted ? logsToProve(all, joined.version()) : all;
          Layout safe = Cutover.towards(split, next, logs, reports.of(reports.reporters(workers)));
          return new CatalogChange(base.withLayout(safe), workers);
        };
    return catalog.update(term, decide).layout();
  }

  /** A replica that has missed one report may still have history that no other worker has. */
  private List<ChangeLog> requiredLogs(ReplicaReports reports, Snapshot base, long reportedAt) {
    return reports.requiredLogs(
        base,
        reportedAt,
        worker -> !detector.isWrittenOff(worker) && !missedAtLastRepair.contains(worker));
  }

  private static Map<String, Long> incarnations(List<Member> workers) {
    return workers.stream().collect(Collectors.toMap(Member::name, Member::incarnation));
  }

  /** An append writes nothing, so its rows must have been copied like the older ones. */
  private static List<ChangeLog> logsToProve(List<ChangeLog> logs, long sharedAt) {
    return logs.stream().flatMap(ChangeLog::withAttached).map(log -> log.asOf(sharedAt)).toList();
  }

  /** Ends a cutover that a failure, or another controller, has left half done. */
  void unshare() {
    if (catalog.latest().layout().tiles().stream().anyMatch(Cutover::isShared)) {
      catalog.update(
          term, base -> new CatalogChange(base.withLayout(Cutover.unshared(base.layout()))));
    }
  }

  /** Has the workers fetch what a layout gives them of some logs, and returns what they hold. */
  private ReplicaReports fill(
      Layout layout, Snapshot snapshot, List<ChangeLog> logs, CopyRate rate) {
    ReplicaReports reports = fanOut.reports(snapshot.version());
    List<ChangeLog> wanted =
        Stream.concat(logs.stream(), reports.namedVersions(snapshot).stream()).toList();
    Map<String, List<Replicas.Copy>> copies = RepairPlan.copies(layout, wanted, reports);
    if (copies.isEmpty()) {
      return reports;
    }
    Layout current = catalog.latest().layout();
    Set<String> givenUp = detector.givenUp(current);
    Runnable supervision = () -> supervise(current, layout, givenUp);
    Map<String, KeyRanges> keysAfter = changedKeys(current, layout);
    fanOut.copy(copies, rate, keysAfter, supervision);
    if (!rate.equals(CopyRate.UNLIMITED)) {
      fanOut.warmUp(
          Maps.filterKeys(keysAfter, giver -> !copies.containsKey(giver)), rate, supervision);
    }
    ReplicaReports after = fanOut.reports(snapshot.version());
    judgeNewcomers(copies, current.workers(), after);
    return after;
  }

  /** Returns the target's keys of those workers that gain or lose some. Others need no warm-up. */
  private static Map<String, KeyRanges> changedKeys(Layout current, Layout target) {
    Map<String, KeyRanges> before = current.rangesByWorker();
    return Maps.filterEntries(
        target.rangesByWorker(), after -> !after.getValue().equals(before.get(after.getKey())));
  }

  private void supervise(Layout current, Layout target, Set<String> givenUpBefore) {
    meanwhile.accept(target);
    if (!missedAtLastRepair.containsAll(detector.urgentlyMissed(current))) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "a move gives way to the tiles that are on their last replica");
    }
    Set<String> givenUp = detector.givenUp(current);
    if (!givenUp.isEmpty()
        && (!givenUpBefore.containsAll(givenUp)
            || !Collections.disjoint(givenUp, target.workers()))) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "a move gives way to rebuilding the tiles of " + givenUp);
    }
  }

  /** Those that have tiles are judged by their repairs. */
  private void judgeNewcomers(
      Map<String, List<Replicas.Copy>> copies, Set<String> placed, ReplicaReports after) {
    copies.forEach(
        (worker, order) -> {
          if (placed.contains(worker)) {
            return;
          }
          if (CopyFailures.areOutstanding(worker, order, after)) {
            fanOut.failures().judge(worker, order, after);
          } else {
            fanOut.failures().forgive(worker);
          }
        });
  }

  private CatalogChange cutOver(
      Snapshot base, Layout target, ReplicaReports reports, long reportedAt) {
    List<Member> reporters = reports.reporters(catalog.members().workers());
    return new CatalogChange(
        base.withLayout(
            Cutover.towards(
                base.layout(),
                target,
                requiredLogs(reports, base, reportedAt),
                reports.of(reporters))),
        reporters);
  }
}
