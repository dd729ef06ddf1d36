package org.geoquilt.cluster.write;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadRequest;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.placement.LayoutDrift;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.Sampler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a {@link Load}, by quorum writes and optimistic concurrency control:
 *
 * <ol>
 *   <li>A label that has been committed before ends it with 23G01. The last step checks that again.
 *   <li>{@link QuorumWriter} gets the parts synced on two replicas of every tile that they touch.
 *   <li>If others have written to its tables meanwhile, queries look for {@link RowConflicts} and
 *       for the duplicates of {@link UniqueKeyCheck}.
 *   <li>{@link #publish} applies the write set to the latest version, by one compare-and-set in the
 *       catalog. That is the commit point, and where conflicts are found.
 * </ol>
 *
 * <p>It goes back a step when a move, a restart or another load has come between. Parts are taken
 * back from the workers only when it is certain that no version names them.
 */
final class LoadCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(LoadCommitter.class);

  /** Each round sends only what a new layout or a restart left lacking, so they get shorter. */
  private static final int MAX_COMMIT_ROUNDS = 20;

  /** The queries are repeated when another load commits first, as one of several writers does. */
  private static final int MAX_VALIDATIONS = 100;

  /** A load that is slower to commit than a stream of others would lose every race for the head. */
  private static final int LOST_RACES = 5;

  /** After so many validations others must wait, or a feed would outdate every one of them. */
  private static final int VALIDATIONS_WITHOUT_PRIORITY = 2;

  /** Makes the compare-and-set in the catalog, for a change that it decides on each attempt. */
  interface CommitPoint<T> {
    T commit(Function<Snapshot, CatalogChange> decide);
  }

  /** Another load may have written the same rows or keys since the queries ran. */
  private static final class StaleValidationException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The quorum was lost between replication and commit. */
  static final class QuorumLostException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Catalog catalog;
  private final Lease lease;
  private final WriteSet writes;
  private final PartSorters sorters;
  private final LoadPreparation preparation;
  private final QuorumWriter writer;
  private final UniqueKeyCheck keys;
  private final GivenColumnValues givenValues;
  private final SequenceRestarts sequenceRestarts;
  private final long began;
  private BiConsumer<Namespace, Namespace> definitionCheck = (_, _) -> {};
  private boolean mayBeVisible;
  private boolean restores;
  private boolean hasPriority;

  /** The load began at that time, on {@link System#nanoTime}'s scale. */
  LoadCommitter(
      Catalog catalog,
      Lease lease,
      WriteSet writes,
      PartSorters sorters,
      UniqueKeyCheck keys,
      LoadPreparation preparation,
      Transport transport,
      long began) {
    this.catalog = catalog;
    this.lease = lease;
    this.writes = writes;
    this.sorters = sorters;
    this.keys = keys;
    this.preparation = preparation;
    this.began = began;
    writer = new QuorumWriter(catalog, transport);
    givenValues = new GivenColumnValues(catalog.sequences());
    sequenceRestarts = new SequenceRestarts(catalog.sequences());
  }

  SequenceRestarts sequenceRestarts() {
    return sequenceRestarts;
  }

  GivenColumnValues givenValues() {
    return givenValues;
  }

  /** Returns what forgets all that is noted from now on. */
  Runnable savepoint() {
    Runnable ofValues = givenValues.savepoint();
    Runnable ofRestarts = sequenceRestarts.savepoint();
    boolean restored = restores;
    return () -> {
      ofValues.run();
      ofRestarts.run();
      restores = restored;
    };
  }

  void checkInCommit(BiConsumer<Namespace, Namespace> check) {
    definitionCheck = check;
  }

  void noteRestore() {
    restores = true;
  }

  /** Whether a small load needs nothing from the catalog or the controller that an epoch lacks. */
  boolean mayShareCommit() {
    return !restores
        && catalog.isConnected()
        && !preparation.isWorthAnnouncing(sorters.unsorted().orElseThrow().rows());
  }

  /** See {@link Load#commit(LoadRequest, LoadQueries)}. */
  LoadRecord commit(LoadRequest asked, LoadQueries queries) {
    catalog.checkNotCommitted(asked);
    sorters.sealAll();
    LoadRequest request = asked.withRows(writes.addedRows());
    if (!writes.appends().isEmpty()) {
      writer.requireStored(
          Set.copyOf(Lists.transform(writes.appends(), append -> append.source().id())), () -> {});
    }

    List<StagedPart> staged = seal();
    LoadRecord committed;
    try {
      committed = validateAndPublish(staged, request, queries);
    } finally {
      if (hasPriority) {
        preparation.releasePriority();
      }
    }
    if (restores) {
      deleteLabelsTakenBack();
    }
    List<Part> added = staged.stream().map(StagedPart::part).toList();
    preparation.awaitMerging(added, writes.base(), Duration.ofNanos(System.nanoTime() - began));
    return committed;
  }

  /** They no longer count, so a failure costs only room, until labels are next forgotten. */
  private void deleteLabelsTakenBack() {
    try {
      catalog.loadRecords().forgetLabelsBefore(0);
    } catch (SqlException e) {
      LOG.warn("the labels that a restore took back still take room: {}", e.getMessage());
    }
  }

  /** Gets an epoch's rows synced, without announcing them to the controller. */
  void replicateEpoch(Runnable checkpoint) {
    sorters.sealAll();
    List<StagedPart> staged = staged();
    if (!staged.isEmpty()) {
      // An epoch's base was read a moment ago, and so serves for the first round.
      AtomicInteger reads = new AtomicInteger();
      Supplier<Snapshot> target =
          () -> reads.getAndIncrement() == 0 ? writes.base() : catalog.latest();
      writer.replicate(staged, target, writes::keptLogs, checkpoint);
      writer.confirm(staged, writes::keptLogs, checkpoint);
    }
  }

  /**
   * Commits an epoch that was replicated, without waiting for any worker. Its commit point finds
   * conflicts, in place of queries.
   */
  <T> T commitEpoch(CommitPoint<T> point) {
    return publish(staged(), point);
  }

  QuorumWriter writer() {
    return writer;
  }

  private LoadRecord validateAndPublish(
      List<StagedPart> staged, LoadRequest request, LoadQueries queries) {
    for (int round = 0; round < MAX_VALIDATIONS; round++) {
      if (round >= VALIDATIONS_WITHOUT_PRIORITY) {
        hasPriority = true;
        preparation.claimPriority();
      }
      if (round > 0 || needsQueries(catalog.latest())) {
        runQueries(staged, request, queries);
      }
      try {
        replicate(staged);
        return publishReplicated(staged, decide -> catalog.commit(lease, request, decide));
      } catch (StaleValidationException _) {
        LOG.debug("load {} is validated again", lease.id());
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: other transactions kept writing to the same table",
        "Nothing was changed. Run the transaction again.",
        null);
  }

  /**
   * Replicates the rows so far ahead of the commit, so that the load can read its own writes.
   *
   * @return whether they must be read by the latest layout, and not by that of the load's snapshot
   */
  boolean replicateForReading() {
    seal();
    return replicateSealed();
  }

  /** Does the same for the rows that are in parts already. */
  boolean replicateSealed() {
    List<StagedPart> staged = staged();
    return replicate(staged) && !replicateToOldReplicas(staged);
  }

  /** The layout by which the rows were last replicated. */
  Layout layout() {
    return writer.layout();
  }

  private boolean needsQueries(Snapshot head) {
    return RowConflicts.arePossible(writes, head)
        || writes.reads().needsSearch(head)
        || keys.needsSearch(head);
  }

  private void runQueries(List<StagedPart> staged, LoadRequest request, LoadQueries queries) {
    try (SnapshotPin pin = replicateAndPin(staged)) {
      // If an earlier attempt has committed meanwhile, its rows are no duplicates.
      catalog.checkNotCommitted(request);
      searchForConflicts(pin.snapshot(), queries);
    }
  }

  /**
   * Fails as the commit would, if its rows or keys conflict with what others have committed. The
   * edits keep no note of that, since later statements may delete rows of the load's older base.
   */
  void validateNow(Snapshot latest, LoadQueries queries) {
    List<StagedPart> staged = seal();
    if (needsQueries(latest)) {
      try (SnapshotPin pin = replicateAndPin(staged)) {
        Runnable forget = writes.savepoint();
        try {
          searchForConflicts(pin.snapshot(), queries);
        } finally {
          forget.run();
        }
      }
    }
  }

  private void searchForConflicts(Snapshot head, LoadQueries queries) {
    RowConflicts.requireNone(writes, head, queries);
    writes.reads().validate(head, queries);
    keys.checkCommit(head, queries);
  }

  /** Fails with 40001 if others have by now deleted a row that the load deletes. */
  void checkDeletions(LoadQueries queries) {
    try (SnapshotPin pin = replicateAndPin(seal())) {
      RowConflicts.requireNone(writes, pin.snapshot(), queries);
    }
  }

  /** The latest snapshot, by whose layout the parts can be read: tiles may move at any moment. */
  private SnapshotPin replicateAndPin(List<StagedPart> staged) {
    for (int round = 0; round < MAX_COMMIT_ROUNDS; round++) {
      replicate(staged);
      SnapshotPin pin = catalog.pin();
      if (writer.holders(staged, pin.snapshot().layout()).isPresent()) {
        return pin;
      }
      pin.close();
    }
    throw overtaken();
  }

  private <T> T publishReplicated(List<StagedPart> staged, CommitPoint<T> point) {
    for (int round = 0; round < MAX_COMMIT_ROUNDS; round++) {
      writer.confirm(staged, writes::keptLogs);
      if (!hasPriority) {
        preparation.yieldToCutover();
      }
      try {
        return publish(staged, point);
      } catch (QuorumLostException _) {
        LOG.debug("load {} was overtaken by a move or a restart", lease.id());
        replicate(staged);
      }
    }
    throw overtaken();
  }

  private static SqlException overtaken() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "tiles moved or workers restarted " + MAX_COMMIT_ROUNDS + " times under this load",
        "Nothing was changed. Try again.",
        null);
  }

  private List<StagedPart> seal() {
    sorters.sealAll();
    Sampler rows = sorters.takeSampler();
    if (sorters.unsorted().isEmpty()) {
      prepare(rows.weight(), rows::sample);
    }
    return staged();
  }

  private List<StagedPart> staged() {
    return writes.edits().stream()
        .flatMap(edit -> edit.added().stream())
        .map(sorters::staged)
        .toList();
  }

  private void prepare(double weight, Supplier<Sample> rows) {
    try {
      preparation.prepare(lease.id(), weight, rows);
    } catch (SqlException e) {
      LOG.info("load {} goes on with the tiles as they are: {}", lease.id(), e.getMessage());
    }
  }

  /** Has a quorum sync some parts now, while their spools last. */
  void replicateSpooled(List<StagedPart> staged, Sample rows, Runnable checkpoint) {
    if (!staged.isEmpty()) {
      if (!LayoutDrift.canAbsorb(catalog.layout(), rows)) {
        prepare(rows.weight(), () -> rows);
      }
      writer.replicate(staged, catalog::latest, writes::keptLogs, checkpoint);
    }
  }

  /** A load without rows asks nothing of the workers, so lost tables can always be dropped. */
  private boolean replicate(List<StagedPart> staged) {
    if (!staged.isEmpty()) {
      writer.replicate(staged, catalog::latest, writes::keptLogs, () -> {});
    }
    return !staged.isEmpty();
  }

  /**
   * Rows that were dropped or truncated since the snapshot do not move with their tiles, and a
   * query needs them on one worker with this load's. False if that was not needed, or not possible.
   */
  private boolean replicateToOldReplicas(List<StagedPart> staged) {
    Snapshot latest = catalog.latest();
    if (latest.layout().equals(writes.base().layout())
        || writes.base().logs().stream()
            .allMatch(
                log ->
                    latest
                        .table(log.storage())
                        .filter(now -> now.log().floor() == log.floor())
                        .isPresent())) {
      return false;
    }
    try {
      writer.replicate(staged, writes::base, writes::keptLogs, () -> {});
      return true;
    } catch (SqlException e) {
      if (e.state() != SqlState.UNAVAILABLE && e.state() != SqlState.DISK_FULL) {
        throw e;
      }
      LOG.info("load {} is read without its snapshot's replicas: {}", lease.id(), e.getMessage());
      return false;
    }
  }

  /** The commit point. The quorum is checked again, against the very version that is followed. */
  private <T> T publish(List<StagedPart> staged, CommitPoint<T> point) {
    mayBeVisible = true;
    AtomicInteger attempts = new AtomicInteger();
    try {
      return point.commit(
          head -> {
            if (attempts.incrementAndGet() > LOST_RACES) {
              preparation.claimPriority();
            }
            Snapshot next = validate(head);
            definitionCheck.accept(head.namespace(), next.namespace());
            // Sequences move last, since no rollback moves them back.
            sequenceRestarts.validate(next.namespace());
            givenValues.moveSequences(next.namespace());
            return new CatalogChange(
                next,
                writer.holders(staged, head.layout()).orElseThrow(QuorumLostException::new),
                restores,
                writes.alteredDrops());
          });
    } catch (SqlException e) {
      mayBeVisible = e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
      throw e;
    } catch (QuorumLostException | StaleValidationException | PutOffException e) {
      mayBeVisible = false;
      throw e;
    } finally {
      if (attempts.get() > LOST_RACES) {
        preparation.releasePriority();
      }
    }
  }

  /** The next version, or an error if the write set conflicts with what others have committed. */
  private Snapshot validate(Snapshot head) {
    writes.requireGuarded(head);
    if (needsQueries(head)) {
      throw new StaleValidationException();
    }
    Snapshot next = writes.validate(head);
    return writes.statistics().applyTo(keys.mark(next), writes.edits());
  }

  boolean mayBeVisible() {
    return mayBeVisible;
  }

  /** Asks the workers to delete what they were sent, unless any copy of the catalog may name it. */
  void retractUnlessVisible() {
    if (!mayBeVisible && !lease.hasLostCommit()) {
      writer.retract();
    }
  }
}
