package org.geoquilt.cluster.write.load;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.cluster.write.quorum.StagedPart;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CommitOrder;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.tiling.placement.LayoutDrift;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.Sampler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a {@link Load} that shares no epoch, by quorum writes and optimistic concurrency control:
 *
 * <ol>
 *   <li>A label that has been committed before ends it with 23G01. The last step checks that again.
 *   <li>Its {@link ReplicatedParts} are synced on two replicas of every tile that they touch.
 *   <li>If others have written to its tables meanwhile, queries look for {@link RowConflicts} and
 *       for the duplicates of {@link UniqueKeyCheck}.
 *   <li>It waits for its {@link Turn} at the committer, and applies the write set to the latest
 *       version by one compare-and-set. That is the commit point, and where conflicts are found.
 * </ol>
 *
 * <p>It goes back a step when a move, a restart or another load has come between.
 */
final class LoadCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(LoadCommitter.class);

  /** Searches in a turn are outdated only if committers change, or a turn's time runs out. */
  private static final int MAX_ROUNDS = 100;

  /**
   * Later searches take a turn, or a feed would outdate them all. The first reads all that was
   * committed while the load was open, and the second shows how long a turn must be.
   */
  private static final int SEARCHES_WITHOUT_TURN = 2;

  private static final long LEAST_ROWS_LOGGED = 500_000;

  private final Catalog catalog;
  private final Lease lease;
  private final WriteSet writes;
  private final PartSorters sorters;
  private final LoadPreparation preparation;
  private final ReplicatedParts parts;
  private final Committers committers;
  private final LongSupplier clock;
  private final UniqueKeyCheck keys;
  private final GivenColumnValues givenValues;
  private final SequenceRestarts sequenceRestarts;
  private final long began;
  private BiConsumer<Namespace, Namespace> definitionCheck = (_, _) -> {};
  private RoomCheck roomCheck = RoomCheck.NONE;
  private boolean restores;
  private int searches;
  private Duration lastSearch = Duration.ZERO;

  /** The clock counts nanoseconds. */
  LoadCommitter(
      Catalog catalog,
      Lease lease,
      WriteSet writes,
      PartSorters sorters,
      UniqueKeyCheck keys,
      LoadPreparation preparation,
      ReplicatedParts parts,
      Committers committers,
      LongSupplier clock) {
    this.catalog = catalog;
    this.lease = lease;
    this.writes = writes;
    this.sorters = sorters;
    this.keys = keys;
    this.preparation = preparation;
    this.parts = parts;
    this.committers = committers;
    this.clock = clock;
    began = clock.getAsLong();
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

  /** Checks the rows that may go into an epoch at once, and others when they are replicated. */
  void checkRoom(RoomCheck check) {
    roomCheck = check;
    sorters
        .unsorted()
        .filter(rows -> rows.tables().stream().anyMatch(this::isLasting))
        .ifPresent(rows -> check.require(rows.rows(), false));
  }

  private void checkRoomOfParts() {
    if (roomCheck.equals(RoomCheck.NONE)) {
      return;
    }
    long rows =
        writes.edits().stream()
                .filter(edit -> edit.addedRows() > 0 && isLasting(edit.table().id()))
                .mapToLong(TableEdit::addedRows)
                .sum()
            + writes.appends().stream().mapToLong(append -> append.source().rows()).sum();
    if (rows > 0) {
      roomCheck.require(rows, true);
    }
    roomCheck = RoomCheck.NONE;
  }

  private boolean isLasting(long table) {
    Snapshot own = writes.applyToBase();
    return own.table(table).filter(found -> !own.namespace().isTemporary(found)).isPresent();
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
    long called = clock.getAsLong();
    catalog.checkNotCommitted(asked);
    sorters.sealAll();
    LoadRequest request = asked.withRows(writes.addedRows());
    if (!writes.appends().isEmpty()) {
      parts
          .writer()
          .requireStored(
              Set.copyOf(Lists.transform(writes.appends(), append -> append.source().id())),
              () -> {});
    }

    seal();
    long sealed = clock.getAsLong();
    LoadRecord committed = commitInTurn(request, queries);
    if (writes.addedRows() >= LEAST_ROWS_LOGGED) {
      LOG.info(
          "load {} of {} rows was open for {} ms, sealed in {}, replicated and committed in {}",
          lease.id(),
          writes.addedRows(),
          Duration.ofNanos(called - began).toMillis(),
          Duration.ofNanos(sealed - called).toMillis(),
          since(sealed).toMillis());
    }
    if (restores) {
      deleteLabelsTakenBack();
    }
    List<Part> added = parts.staged().stream().map(StagedPart::part).toList();
    try (WriteStep.Span _ = WriteStep.MERGING.begin()) {
      preparation.awaitMerging(added, writes.base(), since(began));
      preparation.awaitWarmUp(Lists.transform(writes.appends(), TableAppend::source));
    }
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

  private Duration since(long time) {
    return Duration.ofNanos(clock.getAsLong() - time);
  }

  private LoadRecord commitInTurn(LoadRequest request, LoadQueries queries) {
    TurnHolder turn = new TurnHolder(committers, preparation, writes.scope(keys.tables()), clock);
    int quorumsLost = 0;
    for (int round = 0; round < MAX_ROUNDS; round++) {
      try (turn) {
        parts.replicate();
        checkRoomOfParts();
        preparation.yieldToCutover();
        if (searchIfNeeded(turn, request, queries)) {
          parts.confirm();
          return parts.publish(
              () -> catalog.commit(lease, request, withFreshReceipts(turn), this::follow));
        }
      } catch (PutOffException e) {
        LOG.debug("load {} is put off: {}", lease.id(), e.getMessage());
      } catch (ReplicatedParts.QuorumLostException _) {
        if (++quorumsLost == ReplicatedParts.MAX_ROUNDS) {
          throw ReplicatedParts.overtaken();
        }
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: other transactions kept writing to the same table",
        "Nothing was changed. Run the transaction again.",
        null);
  }

  /** Returns whether the load is fit to follow the latest version, as far as this node knows. */
  private boolean searchIfNeeded(TurnHolder turn, LoadRequest request, LoadQueries queries) {
    if (!needsSearch(catalog.latest())) {
      return true;
    }
    if (searches >= SEARCHES_WITHOUT_TURN) {
      turn.takeToSearch(lastSearch);
    }
    long start = clock.getAsLong();
    try (SnapshotPin pin = catalog.pin()) {
      // This throws if tiles have moved, so that the parts cannot be read by the latest layout.
      parts.holders(pin.snapshot());
      // If an earlier attempt has committed meanwhile, its rows are no duplicates.
      catalog.checkNotCommitted(request);
      searchForConflicts(pin.snapshot(), queries);
    }
    searches++;
    lastSearch = since(start);
    return !needsSearch(catalog.latest());
  }

  /** The wait for the turn may have made the workers' answers old. */
  private CommitOrder withFreshReceipts(TurnHolder turn) {
    return new CommitOrder() {
      @Override
      public void awaitTurn() {
        turn.awaitTurn();
        parts.confirm();
      }

      @Override
      public void leave() {
        turn.leave();
      }
    };
  }

  /** Decides the version after this head, or throws if the load cannot follow it. */
  private CatalogChange follow(Snapshot head) {
    writes.requireGuarded(head);
    if (needsSearch(head)) {
      throw new PutOffException("others may have written the same rows or keys");
    }
    Snapshot next = writes.statistics().applyTo(keys.mark(writes.validate(head)), writes.edits());
    definitionCheck.accept(head.namespace(), next.namespace());
    // Sequences move last, since no rollback moves them back.
    sequenceRestarts.validate(next.namespace());
    givenValues.moveSequences(next.namespace());
    return new CatalogChange(next, parts.holders(head), restores, writes.alteredDrops());
  }

  private boolean needsSearch(Snapshot head) {
    return RowConflicts.arePossible(writes, head)
        || writes.reads().needsSearch(head)
        || keys.needsSearch(head);
  }

  private void searchForConflicts(Snapshot head, LoadQueries queries) {
    RowConflicts.requireNone(writes, head, queries);
    writes.reads().validate(head, queries);
    keys.checkCommit(head, queries);
  }

  /**
   * Fails as the commit would, if its rows or keys conflict with what others have committed. The
   * edits keep no note of that, since later statements may delete rows of the load's older base.
   */
  void validateNow(Snapshot latest, LoadQueries queries) {
    seal();
    if (needsSearch(latest)) {
      try (SnapshotPin pin = parts.replicateAndPin()) {
        Runnable forget = writes.savepoint();
        try {
          searchForConflicts(pin.snapshot(), queries);
        } finally {
          forget.run();
        }
      }
    }
  }

  /** Fails with 40001 if others have by now deleted a row that the load deletes. */
  void checkDeletions(LoadQueries queries) {
    seal();
    try (SnapshotPin pin = parts.replicateAndPin()) {
      RowConflicts.requireNone(writes, pin.snapshot(), queries);
    }
  }

  /** Begins to send the rows so far while more arrive, if that pays. It waits for no worker. */
  void sendAhead(PartSorters.Target target) {
    sorters
        .sealAhead(target, preparation::isWorthSendingAhead)
        .ifPresent(parts.writer()::sendAhead);
  }

  /** Turns all rows so far into parts, and lets the controller make room for them. */
  void seal() {
    sorters.sealAll();
    Sampler rows = sorters.takeSampler();
    if (sorters.unsorted().isEmpty()) {
      prepare(rows.weight(), rows::sample);
    }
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
      parts.replicate(staged, checkpoint);
    }
  }
}
