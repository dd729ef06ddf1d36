package org.geoquilt.cluster.write.load;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.write.quorum.QuorumWriter;
import org.geoquilt.cluster.write.quorum.StagedPart;
import org.geoquilt.cluster.write.quorum.Transport;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogSpace;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of one load or epoch on the workers. It gets them synced by a quorum, and proves that
 * again for the very version that the commit follows. It takes them back only when it is certain
 * that no version names them.
 */
public final class ReplicatedParts {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedParts.class);

  /** Each round sends only what a new layout or a restart left lacking, so they get shorter. */
  static final int MAX_ROUNDS = 20;

  /** The quorum was lost between replication and commit. */
  public static final class QuorumLostException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Catalog catalog;
  private final Lease lease;
  private final WriteSet writes;
  private final PartSorters sorters;
  private final QuorumWriter writer;
  private boolean mayBeVisible;

  public ReplicatedParts(
      Catalog catalog, Lease lease, WriteSet writes, PartSorters sorters, Transport transport) {
    this.catalog = catalog;
    this.lease = lease;
    this.writes = writes;
    this.sorters = sorters;
    writer = new QuorumWriter(catalog, transport);
  }

  public QuorumWriter writer() {
    return writer;
  }

  /** Returns the parts of the write set. Rows that are still in a sorter are in none. */
  List<StagedPart> staged() {
    return writes.edits().stream()
        .flatMap(edit -> edit.added().stream())
        .map(sorters::staged)
        .toList();
  }

  /**
   * Returns once a quorum has synced the parts. A load without rows asks nothing of the workers, so
   * lost tables can always be dropped.
   */
  void replicate() {
    replicate(staged(), catalog::latest, () -> {});
  }

  /** Does the same for parts that are not in the write set yet. */
  void replicate(List<StagedPart> staged, Runnable checkpoint) {
    replicate(staged, catalog::latest, checkpoint);
  }

  private void replicate(List<StagedPart> staged, Supplier<Snapshot> target, Runnable checkpoint) {
    if (!staged.isEmpty()) {
      writer.replicate(staged, target, writes::keptLogs, checkpoint);
    }
  }

  /** Does the same for a write whose base was read a moment ago, and so serves for a round. */
  public void replicateFromBase(Runnable checkpoint) {
    AtomicInteger reads = new AtomicInteger();
    replicate(
        staged(),
        () -> reads.getAndIncrement() == 0 ? writes.base() : catalog.latest(),
        checkpoint);
    writer.confirm(staged(), writes::keptLogs, checkpoint);
  }

  /** Asks the workers again if their answers are old. */
  void confirm() {
    writer.confirm(staged(), writes::keptLogs);
  }

  /** Replicates the parts ahead of the commit, and returns a snapshot that has their rows. */
  Snapshot replicateForReading() {
    replicate();
    return staged().isEmpty() || replicateToOldReplicas(staged())
        ? writes.applyToBase()
        : writes.applyToBase().withLayout(writer.layout());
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

  /**
   * Pins the latest snapshot, by whose layout the parts can be read. Tiles may move at any time.
   */
  SnapshotPin replicateAndPin() {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      replicate();
      SnapshotPin pin = catalog.pin();
      if (writer.holders(staged(), pin.snapshot().layout()).isPresent()) {
        return pin;
      }
      pin.close();
    }
    throw overtaken();
  }

  static SqlException overtaken() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "tiles moved or workers restarted " + MAX_ROUNDS + " times under this load",
        "Nothing was changed. Try again.",
        null);
  }

  /** Returns the members that a commit after this head relies on, or throws if they are too few. */
  public List<Member> holders(Snapshot head) {
    return writer.holders(staged(), head.layout()).orElseThrow(QuorumLostException::new);
  }

  /** Runs the transaction in the catalog that names the parts, and notes what became of it. */
  public <T> T publish(Supplier<T> commit) {
    mayBeVisible = true;
    try {
      return commit.get();
    } catch (SqlException e) {
      mayBeVisible = e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
      throw e;
    } catch (QuorumLostException | PutOffException | CatalogSpace.FullException e) {
      mayBeVisible = false;
      throw e;
    }
  }

  public boolean mayBeVisible() {
    return mayBeVisible;
  }

  /** Asks the workers to delete what they were sent, unless any copy of the catalog may name it. */
  public void retractUnlessVisible() {
    if (!mayBeVisible && !lease.hasLostCommit()) {
      writer.retract();
    }
  }
}
