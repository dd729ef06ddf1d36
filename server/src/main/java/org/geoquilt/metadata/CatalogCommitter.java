package org.geoquilt.metadata;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.geoquilt.catalog.ReferentialIntegrity;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.audit.AuditLog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.CommitPriority;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRecords;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.label.RestoreMarkers;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.lease.Leases;
import org.geoquilt.metadata.member.Members;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.CommitAttempt;
import org.geoquilt.metadata.version.DefinitionQuota;
import org.geoquilt.metadata.version.NamespaceUpgrade;
import org.geoquilt.metadata.version.VersionReader;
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
    try (CommitPriority.Race race = new CommitPriority(entries).race()) {
      return retry(
          () -> {
            race.beginAttempt();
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
  }

  LoadRecord commit(
      Lease load,
      LoadRequest request,
      CommitOrder order,
      Function<Snapshot, CatalogChange> decide) {
    Supplier<CommitState> states =
        () -> {
          order.awaitTurn();
          return new CommitState(
              entries, versions, loads, Stream.ofNullable(request.label()).toList(), List.of());
        };
    Function<CommitState, CatalogChange> checked =
        state -> {
          state.labels().check(request);
          CatalogChange change = decide.apply(state.snapshot());
          checkDefinitions(state, request, change.next());
          return change;
        };
    long deadline = CatalogSpace.deadline();
    while (true) {
      try {
        CommitOutcome outcome =
            commitAll(load, Map.of(load.id(), request), states, _ -> 0, checked);
        return LoadRecord.committed(load.id(), outcome.version(), request);
      } catch (CatalogSpace.FullException _) {
        order.leave();
        space.awaitRoom(deadline);
      }
    }
  }

  private void checkDefinitions(CommitState state, LoadRequest request, Snapshot next) {
    Snapshot base = state.snapshot();
    ReferentialIntegrity.check(base.namespace(), next.namespace());
    boolean byLoader =
        request.user() == null || users.roles().authorityOf(request.user()).holds(Role.LOADER);
    definitions.charge(base, next, byLoader, System.nanoTime());
    if (!byLoader) {
      AuditLog.checkCanName(request.audit());
      if (state.isCrowded()) {
        DefinitionQuota.checkWhileCrowded(base.namespace(), next.namespace());
      }
    }
  }

  CommitOutcome commitAll(
      Lease lease,
      Map<Long, LoadRequest> requests,
      Supplier<CommitState> states,
      ToIntFunction<CommitState> nextIds,
      Function<CommitState, CatalogChange> decide) {
    AtomicInteger attempts = new AtomicInteger();
    return retry(
        () -> {
          int attempt = attempts.getAndIncrement();
          CommitState state = states.get();
          CatalogChange decided = decide.apply(state);
          // Others who keep taking ids must not starve the commit, so only one attempt takes any.
          int ids = attempt == 0 ? nextIds.applyAsInt(state) : 0;
          Optional<Leases.Draft> next =
              ids > 0 ? Optional.of(leases.draftWrite(state.counter(), ids)) : Optional.empty();
          CatalogChange change =
              state.isCrowded() ? space.admit(state.snapshot(), decided) : decided;
          // The first refusal is nearly always a lost race, and the members are dear to read.
          return tryCommit(state, lease, requests, change, next)
              .or(() -> attempt == 0 ? Optional.empty() : refused(lease, change));
        });
  }

  private Optional<CommitOutcome> tryCommit(
      CommitState state,
      Lease lease,
      Map<Long, LoadRequest> requests,
      CatalogChange change,
      Optional<Leases.Draft> next) {
    CommitAttempt commit = new CommitAttempt(entries, versions, state.head(), change);
    List<StoreOperation> alongside =
        new ArrayList<>(loads.store(commit.version(), requests, state.labels()));
    alongside.addAll(
        AuditLog.store(requests.values().stream().flatMap(each -> each.audit().stream()).toList()));
    state.checkOfUsers().ifPresent(alongside::add);
    next.ifPresent(draft -> alongside.addAll(draft.steps()));
    if (change.restores()) {
      loads.producers().checkTakenBack(lease.id());
      alongside.add(RestoreMarkers.creation(lease.id(), commit.version()));
    }
    alongside.add(new StoreOperation.Delete(lease.path(), StoreOperation.ANY));
    Optional<Lease> nextLease = next.map(Leases.Draft::lease);
    try {
      Optional<Snapshot> committed = commit.send(lease, alongside);
      if (committed.isEmpty()) {
        return Optional.empty();
      }
      lease.markEnded();
      var step =
          new CommitState.Step(
              state.head(),
              state.head().replacedBy(commit.root()),
              committed.get(),
              nextLease.map(
                  opened -> state.counter().replacedBy(CatalogEntries.scalar(opened.endOfIds()))),
              requests.values().stream().map(LoadRequest::label).filter(Objects::nonNull).toList());
      return Optional.of(new CommitOutcome(nextLease, step));
    } catch (RuntimeException | VirtualMachineError failure) {
      // The transaction may have opened it all the same.
      nextLease.ifPresent(Lease::close);
      throw failure;
    }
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
