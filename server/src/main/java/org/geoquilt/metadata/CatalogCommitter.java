package org.geoquilt.metadata;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.geoquilt.catalog.ReferentialIntegrity;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Optimistic concurrency control: adds a version after the head, and decides again whenever another
 * writer came first. The methods of the same names in {@link Catalog} give the contracts.
 */
record CatalogCommitter(
    CatalogEntries entries,
    VersionReader versions,
    Leases leases,
    LoadRecords loads,
    CatalogSpace space,
    DefinitionQuota definitions,
    UserStore users,
    Members members) {
  private static final Duration LONGEST_RACE = Duration.ofMinutes(2);

  /** A lost race for the head is no conflict, so the attempts go on while others commit. */
  private <T> T retry(Supplier<Optional<T>> attempt) {
    long deadline = System.nanoTime() + LONGEST_RACE.toNanos();
    for (long seen = -1; System.nanoTime() - deadline < 0; ) {
      Optional<T> result = CatalogEntries.tryRepeatedly(attempt);
      if (result.isPresent()) {
        return result.get();
      }
      long head = versions.head().value().getVersion();
      if (head == seen) {
        throw CatalogEntries.tooManyAttempts();
      }
      seen = head;
    }
    throw new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        "other transactions kept committing first for " + LONGEST_RACE.toMinutes() + " minutes",
        "Nothing was changed. Try again later.",
        null);
  }

  Snapshot update(Lease lease, Function<Snapshot, CatalogChange> decide) {
    return retry(
        () -> {
          CatalogEntries.Read<CatalogProto.Root> head = versions.head();
          Snapshot base = versions.load(head.value()).snapshot();
          CatalogChange change = decide.apply(base);
          // An earlier format needs a commit even so, which gives its tables their change logs.
          if (change.next().equals(base) && !NamespaceUpgrade.isNeededFor(base)) {
            return Optional.of(base);
          }
          return new CommitAttempt(entries, versions, head, change)
              .send(lease, List.of(new StoreOperation.Check(lease.path(), StoreOperation.ANY)))
              .or(() -> refused(lease, change));
        });
  }

  LoadRecord commit(Lease load, LoadRequest request, Function<Snapshot, CatalogChange> decide) {
    long deadline = CatalogSpace.deadline();
    return retry(
        () -> {
          // In this order, so that nothing is decided on a head that already has the label's load.
          CatalogEntries.Read<CatalogProto.Root> head = versions.head();
          Optional<LoadRecord> earlier = loads.labelled(request.label());
          if (earlier.isPresent() && earlier.get().id() != load.id()) {
            throw earlier.get().refusalFor(request.user());
          }
          return earlier.or(
              () -> {
                Snapshot base = versions.load(head.value()).snapshot();
                return space
                    .admit(base, decide.apply(base), deadline)
                    .flatMap(change -> tryCommit(head, load, request, change));
              });
        });
  }

  EpochCommit commitEpoch(
      Lease lease,
      Map<Long, LoadRequest> requests,
      Supplier<EpochState> states,
      Predicate<EpochState> wantsNextLease,
      Function<EpochState, CatalogChange> decide) {
    long deadline = CatalogSpace.deadline();
    AtomicInteger attempts = new AtomicInteger();
    return retry(
        () -> {
          EpochState state = states.get();
          CatalogChange decided = decide.apply(state);
          // Others who keep taking ids must not starve the commit, so only one attempt takes any.
          Optional<Leases.Draft> next =
              attempts.getAndIncrement() == 0 && wantsNextLease.test(state)
                  ? Optional.of(leases.draftWrite(state.counter(), lease.idCount()))
                  : Optional.empty();
          return (state.isCrowded()
                  ? space.admit(state.snapshot(), decided, deadline)
                  : Optional.of(decided))
              .flatMap(change -> tryCommitEpoch(state, lease, requests, change, next));
        });
  }

  private Optional<EpochCommit> tryCommitEpoch(
      EpochState state,
      Lease lease,
      Map<Long, LoadRequest> requests,
      CatalogChange change,
      Optional<Leases.Draft> next) {
    CommitAttempt commit = new CommitAttempt(entries, versions, state.head(), change);
    List<StoreOperation> alongside = new ArrayList<>(loads.storeEpoch(commit.version(), requests));
    alongside.addAll(
        AuditLog.store(requests.values().stream().flatMap(each -> each.audit().stream()).toList()));
    next.ifPresent(draft -> alongside.addAll(draft.steps()));
    Optional<Lease> nextLease = next.map(Leases.Draft::lease);
    try {
      return sendAndEnd(commit, lease, change, alongside)
          .map(committed -> new EpochCommit(committed.version(), nextLease));
    } catch (RuntimeException | VirtualMachineError failure) {
      // The transaction may have opened it all the same.
      nextLease.ifPresent(Lease::close);
      throw failure;
    }
  }

  private Optional<LoadRecord> tryCommit(
      CatalogEntries.Read<CatalogProto.Root> head,
      Lease lease,
      LoadRequest request,
      CatalogChange change) {
    Snapshot base = versions.load(head.value()).snapshot();
    ReferentialIntegrity.check(base.namespace(), change.next().namespace());
    boolean byLoader =
        request.user() == null || users.roles().authorityOf(request.user()).holds(Role.LOADER);
    definitions.charge(base, change.next(), byLoader, System.nanoTime());
    if (!byLoader) {
      AuditLog.checkCanName(request.audit());
      if (space.isCrowded()) {
        DefinitionQuota.checkWhileCrowded(base.namespace(), change.next().namespace());
      }
    }
    CommitAttempt commit = new CommitAttempt(entries, versions, head, change);
    LoadRecord load = LoadRecord.committed(lease.id(), commit.version(), request);
    if (load.label() != null) {
      loads.lookUp(List.of(load.label())).checkCanRecord(load.label(), load.user());
    }
    List<StoreOperation> alongside = new ArrayList<>(loads.store(load));
    alongside.addAll(AuditLog.store(request.audit()));
    if (change.restores()) {
      loads.producers().checkTakenBack(lease.id());
      alongside.add(RestoreMarkers.creation(lease.id(), commit.version()));
    }
    return sendAndEnd(commit, lease, change, alongside).map(_ -> load);
  }

  private Optional<Snapshot> sendAndEnd(
      CommitAttempt commit, Lease lease, CatalogChange change, List<StoreOperation> records) {
    List<StoreOperation> alongside = new ArrayList<>(records);
    alongside.add(new StoreOperation.Delete(lease.path(), StoreOperation.ANY));
    Optional<Snapshot> committed = commit.send(lease, alongside);
    committed.ifPresent(_ -> lease.markEnded());
    return committed.or(() -> refused(lease, change));
  }

  /** Prepares for another attempt, or throws if none can succeed. */
  private <T> Optional<T> refused(Lease lease, CatalogChange change) {
    requireHeld(lease);
    change.reliedOn().forEach(members::invalidate);
    return Optional.empty();
  }

  private static void requireHeld(Lease lease) {
    if (!lease.isHeld()) {
      throw Leases.lost();
    }
  }
}
