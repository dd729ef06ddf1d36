package org.geoquilt.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import org.geoquilt.catalog.ledger.Ledger;
import org.geoquilt.catalog.ledger.Step;
import org.geoquilt.catalog.proto.CatalogProto;
import org.geoquilt.data.SqlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands out ids, in one increasing sequence, and the leases that are named by them. */
final class Leases {
  private static final Logger LOG = LoggerFactory.getLogger(Leases.class);

  private final Entries entries;
  private final Queue<Lease> unreleased = new ConcurrentLinkedQueue<>();

  Leases(Entries entries) {
    this.entries = entries;
  }

  private Entries.Read<CatalogProto.Scalar> counter() {
    return entries.read(Entries.IDS, CatalogProto.Scalar.parser()).orElseThrow();
  }

  private static Step advance(Entries.Read<CatalogProto.Scalar> counter, long count) {
    byte[] advanced = Entries.encode(Entries.scalar(counter.value().getValue() + count));
    return new Step.Replace(Entries.IDS, advanced, counter.revision());
  }

  /** The first of so many new ids. */
  long takeIds(long count) {
    return Entries.retry(
        () ->
            Optional.of(counter())
                .filter(counter -> entries.apply(List.of(advance(counter, count))))
                .map(counter -> counter.value().getValue()));
  }

  Lease openWrite(String label, boolean load) {
    return Entries.retry(
        () -> tryOpen(label, load, id -> List.of(Entries.path(Entries.WRITES, id))));
  }

  Optional<Lease> tryLead(String name) {
    return controller().isPresent()
        ? Optional.empty()
        : tryOpen(name, false, id -> List.of(Entries.path(Entries.TERMS, id), Entries.CONTROLLER));
  }

  Optional<String> controller() {
    return entries
        .value(Entries.CONTROLLER, CatalogProto.Lease.parser())
        .map(CatalogProto.Lease::getName);
  }

  /** Takes an id and creates the lease's entries in the same transaction. */
  private Optional<Lease> tryOpen(String name, boolean load, LongFunction<List<String>> paths) {
    Entries.Read<CatalogProto.Scalar> counter = counter();
    long id = counter.value().getValue();
    CatalogProto.Lease.Builder draft = CatalogProto.Lease.newBuilder();
    Optional.ofNullable(name).ifPresent(draft::setName);
    CatalogProto.Lease holder = draft.setLoad(load).setToken(UUID.randomUUID().toString()).build();
    Lease lease = new Lease(this, id, holder, paths.apply(id));
    List<Step> steps = new ArrayList<>(List.of(advance(counter, 1)));
    lease.paths().forEach(path -> steps.add(new Step.Create(path, Entries.encode(holder), true)));
    Ledger.Outcome outcome = entries.ledger().apply(steps);
    if (outcome == Ledger.Outcome.UNKNOWN) {
      release(lease);
    }
    return outcome == Ledger.Outcome.APPLIED ? Optional.of(lease) : Optional.empty();
  }

  boolean exists(Lease lease) {
    return entries
        .value(lease.path(), CatalogProto.Lease.parser())
        .filter(stored -> stored.getToken().equals(lease.holder().getToken()))
        .isPresent();
  }

  /** The step that makes these the tables that the lease keeps from compaction. */
  static Step freezing(Lease lease, Set<Long> tables) {
    CatalogProto.Lease holder = lease.holder().toBuilder().addAllFrozenTables(tables).build();
    return new Step.Replace(lease.path(), Entries.encode(holder), Step.ANY);
  }

  boolean isFrozen(long table) {
    return entries.values(Entries.WRITES, CatalogProto.Lease.parser()).stream()
        .anyMatch(holder -> holder.getFrozenTablesList().contains(table));
  }

  void release(Lease lease) {
    unreleased.add(lease);
    try {
      if (entries.ledger().session() != 0) {
        tryRelease(lease);
      }
    } catch (SqlException e) {
      LOG.debug("lease {} will be released later", lease.id(), e);
    }
  }

  private void tryRelease(Lease lease) {
    List<Step> steps =
        lease.paths().stream().<Step>map(path -> new Step.Delete(path, Step.ANY)).toList();
    // A lease that may not have been created could still be on its way; a write comes after it.
    if (exists(lease) ? entries.apply(steps) : entries.catchUp() && !exists(lease)) {
      unreleased.remove(lease);
    }
  }

  void maintain() {
    unreleased.forEach(this::tryRelease);
  }

  long nextId() {
    return counter().value().getValue();
  }

  /** Every write that took an id below this one has ended. */
  long firstOpenId() {
    long next = nextId();
    return openWrites().stream().reduce(next, Math::min);
  }

  List<Long> openWrites() {
    return entries.numbers(Entries.WRITES);
  }
}
