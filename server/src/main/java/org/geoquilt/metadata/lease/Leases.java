package org.geoquilt.metadata.lease;

import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.CommitPriority;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreImage;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands out ids, in one increasing sequence, and the leases that are named by them. */
public final class Leases {
  private static final Logger LOG = LoggerFactory.getLogger(Leases.class);

  /** This bounds the writes that one call of {@link #maintain} makes for deferred leases. */
  private static final int MAX_STORED_AT_ONCE = 32;

  private final CatalogEntries entries;
  private final CommitPriority priority;
  private final Queue<Lease> unreleased = new ConcurrentLinkedQueue<>();

  /** The deferred leases that are not stored, and whether {@link #maintain} has seen each. */
  private final Map<Lease, Boolean> deferred = new ConcurrentHashMap<>();

  private volatile Optional<LeaseOwner> owner = Optional.empty();

  public Leases(CatalogEntries entries) {
    this.entries = entries;
    priority = new CommitPriority(entries);
  }

  /** See {@code Catalog.ownLoadsAs}. */
  public void ownLoadsAs(LeaseOwner self) {
    owner = Optional.of(self);
  }

  /** Returns the open leases that outlive their sessions, by their ids. */
  public Map<Long, LeaseOwner> owners() {
    List<Long> ids = openWrites();
    List<String> paths = ids.stream().flatMap(id -> pathsOfWrite(id).stream()).toList();
    Map<Long, LeaseOwner> owners = new TreeMap<>();
    Streams.forEachPair(
        ids.stream(),
        entries.store().readAll(paths).stream(),
        (id, entry) ->
            entry
                .map(
                    found ->
                        EntryFormat.decode(
                            CatalogEntries.WRITES, found.data(), CatalogProto.Lease.parser()))
                .filter(CatalogProto.Lease::hasOwner)
                .ifPresent(
                    lease ->
                        owners.put(
                            id, new LeaseOwner(lease.getOwner(), lease.getOwnerIncarnation()))));
    return owners;
  }

  /** Tries once to end another node's write. */
  public void tryEnd(long id) {
    entries.apply(
        List.of(new StoreOperation.Delete(pathsOfWrite(id).getFirst(), StoreOperation.ANY)));
  }

  CatalogEntries.Read<CatalogProto.Scalar> counter() {
    return entries.read(CatalogEntries.IDS, CatalogProto.Scalar.parser()).orElseThrow();
  }

  static StoreOperation advance(CatalogEntries.Read<CatalogProto.Scalar> counter, long count) {
    byte[] advanced =
        CatalogEntries.encode(CatalogEntries.scalar(counter.value().getValue() + count));
    return new StoreOperation.Replace(CatalogEntries.IDS, advanced, counter.revision());
  }

  /** The first of so many new ids. */
  public long takeIds(long count) {
    return priority.retry(
        () ->
            Optional.of(counter())
                .filter(counter -> entries.apply(List.of(advance(counter, count))))
                .map(counter -> counter.value().getValue()));
  }

  public Lease defer(String label) {
    Lease lease = new Lease(this, label, entries.store().session());
    deferred.put(lease, false);
    return lease;
  }

  void deferAgain(Lease lease) {
    deferred.put(lease, true);
  }

  /** Returns this node's session with the store, or 0 if it has none just now. */
  long session() {
    return entries.store().session();
  }

  /** Whether an id was taken after the last forced recovery, if there was any. */
  boolean followsAllRecoveries(long id) {
    CatalogProto.Identity identity =
        entries.value(CatalogEntries.TOP, CatalogProto.Identity.parser()).orElseThrow();
    return !ForcedRecoveries.skippedIds(identity).intersects(Range.atLeast(id));
  }

  void stopDeferring(Lease lease) {
    deferred.remove(lease);
  }

  /** This node's open loads that the store does not list yet. */
  public List<Lease> deferred() {
    return List.copyOf(deferred.keySet());
  }

  /** Whether this node is known to have another session by now. */
  boolean hasLeft(long session) {
    long now = entries.store().session();
    return session != 0 && now != 0 && now != session;
  }

  /** Returns the error for a write whose lease has ended. */
  public static SqlException lost() {
    return new SqlException(
        SqlState.UNAVAILABLE,
        "the write was aborted, because this node lost touch with the catalog",
        "Nothing was changed. Try again.",
        null);
  }

  public Lease openWrite(String label, boolean load, int ids) {
    return priority.retry(() -> tryOpen(label, load, ids, Leases::pathsOfWrite));
  }

  public Optional<Lease> tryLead(String name) {
    return controller().isPresent()
        ? Optional.empty()
        : tryOpen(
            name,
            false,
            1,
            id ->
                List.of(CatalogEntries.path(CatalogEntries.TERMS, id), CatalogEntries.CONTROLLER));
  }

  public Optional<String> controller() {
    return entries
        .value(CatalogEntries.CONTROLLER, CatalogProto.Lease.parser())
        .map(CatalogProto.Lease::getName);
  }

  /** Takes some ids and creates the lease's entries in the same transaction. */
  private Optional<Lease> tryOpen(
      String name, boolean load, int ids, LongFunction<List<String>> paths) {
    Draft draft = draft(counter(), name, load, ids, paths);
    MetadataStore.Outcome outcome = entries.store().apply(draft.steps());
    if (outcome == MetadataStore.Outcome.UNKNOWN) {
      release(draft.lease());
    }
    return Optional.of(draft.lease()).filter(_ -> outcome == MetadataStore.Outcome.APPLIED);
  }

  /** A lease that exists once a transaction has applied these steps. */
  public record Draft(Lease lease, List<StoreOperation> steps) {}

  /** Drafts a write that is no load. Its steps are refused if the counter has moved. */
  public Draft draftWrite(CatalogEntries.Read<CatalogProto.Scalar> counter, int ids) {
    return draft(counter, null, false, ids, Leases::pathsOfWrite);
  }

  private static List<String> pathsOfWrite(long id) {
    return List.of(CatalogEntries.path(CatalogEntries.WRITES, id));
  }

  private Draft draft(
      CatalogEntries.Read<CatalogProto.Scalar> counter,
      String name,
      boolean load,
      int ids,
      LongFunction<List<String>> paths) {
    long id = counter.value().getValue();
    CatalogProto.Lease.Builder draft = CatalogProto.Lease.newBuilder();
    Optional.ofNullable(name).ifPresent(draft::setName);
    owner
        .filter(_ -> load)
        .ifPresent(self -> draft.setOwner(self.gateway()).setOwnerIncarnation(self.incarnation()));
    CatalogProto.Lease holder = draft.setLoad(load).setToken(UUID.randomUUID().toString()).build();
    Lease lease = new Lease(this, new Lease.Stored(id, ids, holder, paths.apply(id)));
    List<StoreOperation> operations = new ArrayList<>();
    lease
        .paths()
        .forEach(
            path ->
                operations.add(
                    new StoreOperation.Create(
                        path, CatalogEntries.encode(holder), !holder.hasOwner())));
    // Last, since a server reads its own copy between these steps.
    operations.add(advance(counter, ids));
    return new Draft(lease, operations);
  }

  boolean exists(Lease lease) {
    return entries
        .value(lease.path(), CatalogProto.Lease.parser())
        .filter(stored -> stored.getToken().equals(lease.holder().getToken()))
        .isPresent();
  }

  void release(Lease lease) {
    unreleased.add(lease);
    try {
      if (entries.store().session() != 0) {
        tryRelease(lease);
      }
    } catch (SqlException e) {
      LOG.debug("lease {} will be released later", lease.id(), e);
    }
  }

  private void tryRelease(Lease lease) {
    List<StoreOperation> operations =
        lease.paths().stream()
            .<StoreOperation>map(path -> new StoreOperation.Delete(path, StoreOperation.ANY))
            .toList();
    // A lease that may not have been created could still be on its way; a write comes after it.
    if (exists(lease) ? entries.apply(operations) : entries.catchUp() && !exists(lease)) {
      unreleased.remove(lease);
    }
  }

  public void maintain() {
    unreleased.forEach(this::tryRelease);
    List<Lease> old =
        deferred.entrySet().stream()
            .filter(Map.Entry::getValue)
            .map(Map.Entry::getKey)
            .limit(MAX_STORED_AT_ONCE)
            .toList();
    deferred.replaceAll((_, _) -> true);
    old.forEach(Lease::storeIfOpen);
  }

  public long nextId() {
    return counter().value().getValue();
  }

  /** Every write that took an id below this one has ended. */
  public long firstOpenId() {
    long next = nextId();
    return openWrites().stream().reduce(next, Math::min);
  }

  /** Returns the {@link #firstOpenId()} of one server's own copy. */
  public static long firstOpenId(StoreImage copy) {
    long next =
        copy.read(CatalogEntries.IDS)
            .map(
                data ->
                    EntryFormat.decode(CatalogEntries.IDS, data, CatalogProto.Scalar.parser())
                        .getValue())
            .orElse(0L);
    return copy.list(CatalogEntries.WRITES).stream().map(Long::valueOf).reduce(next, Math::min);
  }

  /** Returns the steps that end the lease of every open write, whichever node holds it. */
  List<StoreOperation> endingAllWrites() {
    return openWrites().stream()
        .flatMap(id -> pathsOfWrite(id).stream())
        .<StoreOperation>map(path -> new StoreOperation.Delete(path, StoreOperation.ANY))
        .toList();
  }

  public List<Long> openWrites() {
    return entries.numbers(CatalogEntries.WRITES);
  }
}
