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
import org.geoquilt.data.SqlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands out ids, in one increasing sequence, and the leases that are named by them. */
final class Leases {
  private static final Logger LOG = LoggerFactory.getLogger(Leases.class);

  private final Entries entries;
  private final Queue<Lease> unreleased = new ConcurrentLinkedQueue<>();

  record Counter(long next) {}

  /**
   * @param name a load's label, which may be null, or the controller's name
   * @param token by which the holder knows its lease after losing the answer
   * @param frozen the tables that must not be compacted while it lasts
   */
  record Holder(String name, boolean load, String token, Set<Long> frozen) {}

  Leases(Entries entries) {
    this.entries = entries;
  }

  private Entries.Read<Counter> counter() {
    return entries.read(Entries.IDS, Counter.class).orElseThrow();
  }

  private static Step advance(Entries.Read<Counter> counter, long count) {
    byte[] advanced = Entries.encode(new Counter(counter.value().next + count));
    return new Step.Replace(Entries.IDS, advanced, counter.revision());
  }

  /** The first of so many new ids. */
  long takeIds(long count) {
    return Entries.retry(
        () ->
            Optional.of(counter())
                .filter(counter -> entries.apply(List.of(advance(counter, count))))
                .map(counter -> counter.value().next));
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
    return entries.value(Entries.CONTROLLER, Holder.class).map(Holder::name);
  }

  /** Takes an id and creates the lease's entries in the same transaction. */
  private Optional<Lease> tryOpen(String name, boolean load, LongFunction<List<String>> paths) {
    Entries.Read<Counter> counter = counter();
    long id = counter.value().next;
    Holder holder = new Holder(name, load, UUID.randomUUID().toString(), Set.of());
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
        .value(lease.path(), Holder.class)
        .filter(stored -> stored.token.equals(lease.holder().token))
        .isPresent();
  }

  /** The step that makes these the tables that the lease keeps from compaction. */
  static Step freezing(Lease lease, Set<Long> tables) {
    Holder old = lease.holder();
    Holder holder = new Holder(old.name, old.load, old.token, tables);
    return new Step.Replace(lease.path(), Entries.encode(holder), Step.ANY);
  }

  boolean isFrozen(long table) {
    return entries.values(Entries.WRITES, Holder.class).stream()
        .anyMatch(holder -> holder.frozen.contains(table));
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
    return counter().value().next;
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
