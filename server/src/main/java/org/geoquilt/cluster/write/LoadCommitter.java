package org.geoquilt.cluster.write;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.write.Load.KeySearch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadRequest;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.tiling.Layout;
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
 *   <li>Keys are searched for duplicates, where {@link UniqueKeyCheck} says that there may be any.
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

  /** A search is repeated when another load commits first, which one of several writers does. */
  private static final int MAX_KEY_SEARCHES = 100;

  /** A load that is slower to commit than a stream of others would lose every race for the head. */
  private static final int LOST_RACES = 30;

  /** Another load may have written the same keys since they were searched. */
  private static final class StaleKeySearchException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The quorum was lost between replication and commit. */
  private static final class QuorumLostException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Catalog catalog;
  private final Lease lease;
  private final WriteSet writes;
  private final PartSorters sorters;
  private final LoadPreparation preparation;
  private final QuorumWriter writer;
  private final UniqueKeyCheck keys = new UniqueKeyCheck();
  private final SerialCounters counters;
  private final long began;
  private boolean mayBeVisible;
  private boolean restores;

  /** The load began at that time, on {@link System#nanoTime}'s scale. */
  LoadCommitter(
      Catalog catalog,
      Lease lease,
      WriteSet writes,
      PartSorters sorters,
      LoadPreparation preparation,
      Transport transport,
      long began) {
    this.catalog = catalog;
    this.lease = lease;
    this.writes = writes;
    this.sorters = sorters;
    this.preparation = preparation;
    this.began = began;
    writer = new QuorumWriter(catalog, transport);
    counters = new SerialCounters(catalog.sequences(), writes);
  }

  SerialCounters counters() {
    return counters;
  }

  /** Returns what forgets all that is noted from now on. */
  Runnable savepoint() {
    Runnable ofCounters = counters.savepoint();
    boolean restored = restores;
    Runnable ofKeys = keys.savepoint();
    return () -> {
      ofCounters.run();
      restores = restored;
      ofKeys.run();
    };
  }

  void noteRestore() {
    restores = true;
  }

  void noteChosenKeys(long table) {
    keys.noteChosenValues(table);
  }

  /** See {@link Load#commit(LoadRequest, KeySearch)}. */
  LoadRecord commit(LoadRequest asked, KeySearch search) {
    catalog.checkNotCommitted(asked.label());
    sorters.sealAll();
    LoadRequest request =
        asked.withRows(writes.edits().stream().mapToLong(TableEdit::addedRows).sum());
    counters.separateOverflows();
    List<StagedPart> staged = seal();
    for (int round = 0; round < MAX_KEY_SEARCHES; round++) {
      searchKeys(staged, request.label(), search);
      try {
        return replicateAndPublish(staged, request);
      } catch (StaleKeySearchException _) {
        LOG.debug("load {} searches its keys again", lease.id());
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: other transactions kept writing to a table that has a key",
        "Nothing was changed. Run the transaction again.",
        null);
  }

  /**
   * Replicates the rows so far ahead of the commit, so that the load can read its own writes.
   *
   * @return whether they must be read by the latest layout, and not by that of the load's snapshot
   */
  boolean replicateForReading() {
    List<StagedPart> staged = seal();
    return replicate(staged) && !replicateToOldReplicas(staged);
  }

  /** The layout by which the rows were last replicated. */
  Layout layout() {
    return writer.layout();
  }

  private void searchKeys(List<StagedPart> staged, String label, KeySearch search) {
    if (writes.edits().stream().noneMatch(UniqueKeyCheck::concerns)) {
      return;
    }
    try (SnapshotPin pin = replicateAndPin(staged)) {
      // If an earlier attempt has committed meanwhile, its rows are no duplicates.
      catalog.checkNotCommitted(label);
      for (TableEdit edit : writes.edits()) {
        if (keys.needsSearch(edit, pin.snapshot())) {
          Snapshot next = writes.applyTo(pin.snapshot());
          search.run(next.table(edit.table().id()).orElseThrow(), next);
          keys.noteSearch(edit, pin.snapshot());
        }
      }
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

  private LoadRecord replicateAndPublish(List<StagedPart> staged, LoadRequest request) {
    for (int round = 0; round < MAX_COMMIT_ROUNDS; round++) {
      replicate(staged);
      writer.confirm(staged, writes::keptParts);
      preparation.yieldToCutover();
      try {
        LoadRecord committed = publish(staged, request);
        List<Part> added = staged.stream().map(StagedPart::part).toList();
        preparation.awaitMerging(added, writes.base(), Duration.ofNanos(System.nanoTime() - began));
        return committed;
      } catch (QuorumLostException _) {
        LOG.debug("load {} was overtaken by a move or a restart", lease.id());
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
    prepare(rows.weight(), rows::sample);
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
      prepare(rows.weight(), () -> rows);
      writer.replicate(staged, catalog::latest, writes::keptParts, checkpoint);
    }
  }

  /** A load without rows asks nothing of the workers, so lost tables can always be dropped. */
  private boolean replicate(List<StagedPart> staged) {
    if (!staged.isEmpty()) {
      writer.replicate(staged, catalog::latest, writes::keptParts, () -> {});
    }
    return !staged.isEmpty();
  }

  /**
   * Parts that were merged or removed since the snapshot do not move with their tiles, and a query
   * needs them on one worker with this load's. False if that was not needed, or not possible.
   */
  private boolean replicateToOldReplicas(List<StagedPart> staged) {
    Snapshot latest = catalog.latest();
    if (latest.layout().equals(writes.base().layout())
        || Set.copyOf(latest.parts()).containsAll(writes.base().parts())) {
      return false;
    }
    try {
      writer.replicate(staged, writes::base, writes::keptParts, () -> {});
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
  private LoadRecord publish(List<StagedPart> staged, LoadRequest request) {
    mayBeVisible = true;
    AtomicInteger attempts = new AtomicInteger();
    try {
      return catalog.commit(
          lease,
          request,
          head -> {
            if (attempts.incrementAndGet() > LOST_RACES) {
              preparation.claimPriority();
            }
            Snapshot next = validate(head);
            // Only now, since a counter never goes back; but before anybody can see the rows.
            counters.movePastGiven();
            return new CatalogChange(
                next,
                writer.holders(staged, head.layout()).orElseThrow(QuorumLostException::new),
                restores);
          });
    } catch (SqlException e) {
      mayBeVisible = e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
      throw e;
    } catch (QuorumLostException | StaleKeySearchException e) {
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
    Snapshot next = writes.applyTo(head);
    ViewConflicts.requireNone(next, writes.applyToBase(), head);
    if (writes.edits().stream().anyMatch(edit -> keys.needsSearch(edit, head))) {
      throw new StaleKeySearchException();
    }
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
