package org.geoquilt.metadata;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.audit.AuditLog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.CatalogMigration;
import org.geoquilt.metadata.entry.CommitPriority;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRecords;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.ForcedRecoveries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.lease.LeaseOwner;
import org.geoquilt.metadata.lease.Leases;
import org.geoquilt.metadata.lease.PartsInDoubt;
import org.geoquilt.metadata.member.LockKeeperRegister;
import org.geoquilt.metadata.member.Members;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.CommitTimes;
import org.geoquilt.metadata.version.DefinitionQuota;
import org.geoquilt.metadata.version.EarlyChunks;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.metadata.version.UpgradedParts;
import org.geoquilt.metadata.version.VersionAges;
import org.geoquilt.metadata.version.VersionLeaps;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.version.VersionTrimmer;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.CatalogView;
import org.geoquilt.tiling.Layout;

/**
 * Multi-version metadata with optimistic concurrency control: one node's way into the catalog, for
 * any number of threads. It has no thread of its own: the node calls {@link #maintain} about once a
 * second, and the controller's node {@link #trim}.
 */
public final class Catalog implements AutoCloseable {
  /** Versions that are kept unpinned, for readers without a pin and commits without an answer. */
  static final int SPARE_VERSIONS = 64;

  /** How many of the last loads are listed. Of earlier ones, only those with a label are. */
  static final int REMEMBERED_LOADS = 20_000;

  private static final String MIN_TILES = "min-tiles";

  private final CatalogEntries entries;
  private final VersionReader versions;
  private final SnapshotPins pins;
  private final RetainedVersions retained;
  private final CopyPins copyPins;
  private final CatalogSpace space;
  private final Leases leases;
  private final LoadRecords loads;
  private final CommitFence fence;
  private final SequenceCounters sequences;
  private final Members members;
  private final LockKeeperRegister lockKeeper;
  private final UserStore users;
  private final VersionListeners versionListeners;
  private final AuditLog audit;
  private final CommitTimes times;
  private final CatalogMigration migration;
  private final CatalogCommitter committer;
  private volatile UUID cluster;

  public Catalog(MetadataStore store) {
    entries = new CatalogEntries(store);
    versions = new VersionReader(entries);
    HeadAndStamp pinned = new HeadAndStamp(store, versions);
    pins = new SnapshotPins(entries, versions, pinned);
    retained = new RetainedVersions(entries, versions);
    space = new CatalogSpace(entries);
    leases = new Leases(entries);
    copyPins = new CopyPins(entries, versions, leases);
    loads = new LoadRecords(entries, leases);
    sequences = new SequenceCounters(entries);
    fence = new CommitFence(entries, versions, loads);
    members = new Members(entries);
    lockKeeper = new LockKeeperRegister(entries);
    users = new UserStore(entries, versions, pinned);
    versionListeners = new VersionListeners(this::latest, users);
    audit = new AuditLog(entries);
    times = new CommitTimes(entries);
    migration = new CatalogMigration(entries);
    committer =
        new CatalogCommitter(
            entries, versions, leases, loads, space, new DefinitionQuota(), users, members);
  }

  /** The members that still run an earlier release, and keep its catalog from being migrated. */
  public List<String> membersToStop() {
    return migration.obstacles();
  }

  /** Fails with 58000 while nodes of an earlier release may be using it. Ask before any write. */
  public void requireMigrated() {
    migration.requireDone();
  }

  /** Creates an empty catalog if there is none, and migrates one of an earlier release. */
  public void create() {
    new CatalogCreation(this, entries, versions).run();
  }

  /** The parts that release 0.1 wrote, as it described them. */
  public List<Part> upgradedParts() {
    return UpgradedParts.read(entries);
  }

  /**
   * Nothing if there is no catalog yet, and 58000 while it awaits its migration. It never goes
   * back, unless the catalog itself has.
   */
  public Optional<Lineage> lineage() {
    requireMigrated();
    return identity()
        .map(
            top -> {
              // In this order: a start that is not listed comes at this version or a later one.
              long version = versions.readHead().value().getVersion();
              return new Lineage(
                  CatalogClone.identity(top.getCluster(), entries),
                  top.getRecoveries(),
                  version,
                  CoordinatorStarts.read(entries));
            });
  }

  private Optional<CatalogProto.Identity> identity() {
    return entries.value(CatalogEntries.TOP, CatalogProto.Identity.parser());
  }

  /** What tells this cluster from all others. Only the first call asks the catalog. */
  public UUID cluster() {
    if (cluster == null) {
      cluster = UUID.fromString(identity().orElseThrow().getCluster());
    }
    return cluster;
  }

  /** For a coordinator, before it makes any version; see {@link Lineage.Start}. */
  public void noteStart() {
    CatalogEntries.retryUntil(
        () ->
            CoordinatorStarts.tryToAdd(
                entries, versions.readHead(), ForcedRecoveries.confirming(entries)));
  }

  /**
   * Records that commits may have been lost, so that nodes that saw them accept this catalog when
   * they next start. Ids leap ahead, since workers may still hold parts under the lost ones. So do
   * versions, once {@link VersionLeaps#makePlanned} has run.
   */
  public void acceptLoss() {
    CatalogEntries.retryUntil(
        () ->
            ForcedRecoveries.tryToAdd(
                entries, leases, head -> VersionLeaps.planning(entries, head)));
    partsInDoubt().resolve(latest().listedParts().stream().map(PartRef::id).toList());
  }

  public PartsInDoubt partsInDoubt() {
    return new PartsInDoubt(entries);
  }

  /** For a node that has learned of an accepted loss, after which versions are numbered anew. */
  public void invalidateCaches() {
    versions.forgetNewest();
    loads.invalidateCaches();
    times.invalidateCache();
    lockKeeper.noteRecovery();
    // These may have read lost commits, and the recovery could end only the stored leases.
    leases.deferred().forEach(Lease::close);
  }

  /** A snapshot that shows every commit that ended before this call began. */
  public SnapshotPin pin() {
    return pins.pin();
  }

  /** A version that some node keeps pinned meanwhile. Nothing if none does. */
  public Optional<SnapshotPin> pin(long version) {
    return pins.pin(version);
  }

  /** A recent snapshot, not pinned, and no older than any that this node has pinned or written. */
  public Snapshot latest() {
    try {
      return versions.load(versions.head().value()).snapshot();
    } catch (SqlException failure) {
      if (!VersionReader.isForgotten(failure)) {
        throw failure;
      }
    }
    // A reader that is slower than the cleaning behind a feed would lose every unpinned attempt.
    try (SnapshotPin pin = pin()) {
      return pin.snapshot();
    }
  }

  /** The layout as this node last read it. Only the first call asks the catalog. */
  public Layout layout() {
    return versions.lastLayout();
  }

  /** Reads the layout again, and no table. If it has not changed, that is one small read. */
  public Layout refreshLayout() {
    return versions.refreshLayout();
  }

  /** The layout of a version that some node has pinned. */
  public Layout layoutAt(long version) {
    return versions.layoutAt(version);
  }

  /** Whether what is committed here outlives this process, which it does not in a rehearsal. */
  public boolean isDurable() {
    return entries.store().isDurable();
  }

  /** Whether this node has a session with the catalog just now. It never waits. */
  public boolean isConnected() {
    return entries.store().session() != 0;
  }

  public CopyPins copyPins() {
    return copyPins;
  }

  /** It comes after all that was committed before this call. */
  public WriteMark mark() {
    return WriteMark.make(entries);
  }

  public CatalogSpace space() {
    return space;
  }

  public LoadRecords loadRecords() {
    return loads;
  }

  public CommitPriority priority() {
    return new CommitPriority(entries);
  }

  public CommitFence fence() {
    return fence;
  }

  public LockKeeperRegister lockKeeper() {
    return lockKeeper;
  }

  public Members members() {
    return members;
  }

  public UserStore users() {
    return users;
  }

  public VersionListeners versionListeners() {
    return versionListeners;
  }

  public CommitTimes times() {
    return times;
  }

  public VersionLeaps leaps() {
    return new VersionLeaps(entries, versions);
  }

  /** Returns a new counter of the running time, which goes by this monotonic clock. */
  public VersionAges ages(LongSupplier nanos) {
    return new VersionAges(entries, nanos);
  }

  public AuditLog audit() {
    return audit;
  }

  public SequenceCounters sequences() {
    return sequences;
  }

  /**
   * Greater than every id before it. Take a part's id under a lease, or garbage collection may
   * delete it.
   */
  public long newId() {
    return leases.takeIds(1);
  }

  /** The first of so many, in a row. */
  public long newIds(long count) {
    return leases.takeIds(count);
  }

  /** The lasting id for a new schema or relation. */
  public long newOid() {
    return new Oids(entries, () -> latest().namespace()).next();
  }

  /** Whether this catalog has handed the id out. If not, whatever has it comes from elsewhere. */
  public boolean hasIssued(long id) {
    return id < leases.nextId();
  }

  /** Opens a client's write. The label, which may be null, is shown while it runs. */
  public Lease openLoad(String label) {
    return leases.openWrite(label, true, 1);
  }

  /** Opens a client's write with a deferred {@link Lease}, and so asks the catalog nothing. */
  public Lease openLoadLazily(String label) {
    return leases.defer(label);
  }

  /** Opens a write that is no load, such as the trimming of logs. */
  public Lease openWrite() {
    return openWrite(1);
  }

  /** Opens a write that is no load, with ids for so many parts; see {@link Lease#newPartId}. */
  public Lease openWrite(int parts) {
    return leases.openWrite(null, false, Math.max(1, parts));
  }

  /**
   * Lets the leases of this node's later loads outlive its sessions, so that a pause costs none.
   * The node must have joined as that member.
   */
  public void ownLoadsAs(LeaseOwner self) {
    leases.ownLoadsAs(self);
  }

  /** Returns the owners of such leases, on all nodes, by the leases' ids. */
  public Map<Long, LeaseOwner> loadOwners() {
    return leases.owners();
  }

  /** Tries to end a lease of those, so that its load cannot commit. It is safe at any time. */
  public void tryEndLoad(long lease) {
    leases.tryEnd(lease);
  }

  /** The ids of the leases of the writes in progress, in order. */
  public List<Long> openWrites() {
    return leases.openWrites();
  }

  /** Becomes the controller, unless there is one. */
  public Optional<Lease> tryLead(String name) {
    return leases.tryLead(name);
  }

  /** The member that is the controller. */
  public Optional<String> controller() {
    return leases.controller();
  }

  /**
   * Adds a version, and returns it. {@code decide} is given the latest snapshot, and is called
   * again whenever another writer came first. It may throw to give up, or return the snapshot
   * unchanged.
   *
   * @throws SqlException 08007 if the outcome is unknown; after any other, nothing has changed
   */
  public Snapshot update(Lease lease, Function<Snapshot, CatalogChange> decide) {
    return committer.update(lease, decide);
  }

  /** What workers need to know of the catalog's past. */
  public CatalogView history() {
    return new CatalogHistory(entries, versions);
  }

  /**
   * Like {@link #update}, but it also records the load and ends its lease.
   *
   * @throws SqlException 23G01 if another load has committed the request's label. Every commit
   *     replaces the head, so none can come between that check and the compare-and-set
   */
  public LoadRecord commit(
      Lease load, LoadRequest request, Function<Snapshot, CatalogChange> decide) {
    return commit(load, request, CommitOrder.NONE, decide);
  }

  /** Does the same, with each attempt in its turn. */
  public LoadRecord commit(
      Lease load,
      LoadRequest request,
      CommitOrder order,
      Function<Snapshot, CatalogChange> decide) {
    return committer.commit(load, request, order, decide);
  }

  /** Reads what loads with these labels and tickets are checked against. */
  public CommitState commitState(List<String> labels, List<CommitFence.Ticket> tickets) {
    return new CommitState(entries, versions, loads, labels, tickets);
  }

  /**
   * Runs a check of rights on the newest version that this node has seen, if a commit may rely on
   * that. It asks nothing.
   */
  public Optional<RightsBasis> presumeRights(Consumer<Snapshot> check) {
    return RightsBasis.of(versions, users, check);
  }

  /** Whether this node has seen no later version. It asks nothing. */
  public boolean isNewestSeen(Snapshot snapshot) {
    return snapshot.version() == versions.highestSeen();
  }

  /**
   * Commits loads as one version, and ends the lease. Every load commits through this. The caller
   * checks labels, tokens and definitions in {@code decide}, by states that have all the labels.
   *
   * @param requests by the loads' tickets; see {@link CommitFence}
   * @param states gives the state for each attempt. One that is out of date costs an attempt
   * @param nextIds gives the ids of a lease that the same transaction should open, or 0 for none
   * @throws CatalogSpace.FullException at once if there is no room
   */
  public CommitOutcome commitAll(
      Lease lease,
      Map<Long, LoadRequest> requests,
      Supplier<CommitState> states,
      ToIntFunction<CommitState> nextIds,
      Function<CommitState, CatalogChange> decide) {
    try (CommitPriority.Race race = priority().race()) {
      Supplier<CommitState> afterClaim =
          () -> {
            race.beginAttempt();
            return states.get();
          };
      return committer.commitAll(lease, requests, afterClaim, nextIds, decide);
    }
  }

  /** The committed load with this label, as of this node's last pin or write. */
  public Optional<LoadRecord> load(String label) {
    return loads.labelled(label);
  }

  /** Fails if the request has a label that is taken. The answer is as fresh as {@link #load}. */
  public void checkNotCommitted(LoadRequest request) {
    if (request.label() != null) {
      loads.lookUp(List.of(request.label())).checkNotCommitted(request.label(), request.user());
    }
  }

  /**
   * The recent and the labelled loads in the order of their commits, then the running ones; as
   * fresh as that.
   */
  public List<LoadRecord> loads() {
    return loads.all();
  }

  /** What garbage collection must leave alone. It stays safe to act on, however late. */
  public Retention retention() {
    // In this order: a write that has ended by now is in the head that is read next, or aborted.
    long firstOpenId = Math.min(leases.firstOpenId(), copyPins.firstOpenId());
    Snapshot latest = latest();
    long head = latest.version();
    SnapshotPins.Pinned pinned = copyPins.with(pins.anywhere(head));
    List<Snapshot> snapshots = retained.from(pinned.oldest(), latest);
    RangeSet<Long> inDoubt = TreeRangeSet.create(copyPins.idsInDoubt());
    inDoubt.addAll(partsInDoubt().ids());
    return Retention.of(firstOpenId, snapshots, pinned::includes, inDoubt);
  }

  /** A number that is kept outside the versions, such as a setting. */
  public Optional<Long> note(String name) {
    return entries.number(CatalogEntries.escapedPath(CatalogEntries.NOTES, name));
  }

  public void putNote(String name, long value) {
    entries.put(
        CatalogEntries.escapedPath(CatalogEntries.NOTES, name), CatalogEntries.scalar(value));
  }

  /** The fewest tiles that the administrator wants, however little data there is. */
  public int minTiles() {
    return note(MIN_TILES).map(Math::toIntExact).orElse(1);
  }

  public void setMinTiles(int count) {
    putNote(MIN_TILES, count);
  }

  /** Tells the catalog about pins and leases that have ended. With none, it sends nothing. */
  public void maintain() {
    if (isConnected()) {
      pins.maintain();
      leases.maintain();
    }
  }

  /** Deletes old versions, load records and counters. It is safe on any node, at any time. */
  public void trim() {
    trimVersions(SPARE_VERSIONS);
    EarlyChunks.sweep(entries, versions.head().value().getVersion());
    loads.keepLast(REMEMBERED_LOADS);
    audit.archive();
    long firstOpenId = leases.firstOpenId();
    sequences().forgetDropped(firstOpenId, latest(), this::retention);
  }

  /** Deletes the versions that nobody has pinned, but for so many. It is as safe. */
  public void trimVersions(int spare) {
    Snapshot latest = latest();
    long head = latest.version();
    SnapshotPins.Pinned open = pins.anywhere(head);
    long limit = leaps().stepBack(head, spare);
    if (times.archive(limit, latest.history())) {
      new VersionTrimmer(entries, versions)
          .forgetBefore(limit, copyPins.with(open)::includes, open.oldest());
    }
  }

  /** Ends this node's pins and membership at once, and the leases that have no owner. */
  @Override
  public void close() {
    entries.store().close();
  }
}
