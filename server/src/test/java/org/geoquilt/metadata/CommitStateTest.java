package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.security.ScramVerifier;
import org.geoquilt.storage.write.PartFacts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitStateTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog other = new Catalog(ensemble.connect());
  private final List<String> calls = new ArrayList<>();
  private final Catalog committer = new Catalog(recording(ensemble.connect()));

  private MetadataStore recording(MetadataStore store) {
    return Reflection.newProxy(
        MetadataStore.class,
        (_, method, arguments) -> {
          calls.add(method.getName());
          return method.invoke(store, arguments);
        });
  }

  @BeforeEach
  void create() {
    other.create();
  }

  private CommitState read() {
    return committer.commitState(List.of("a", "b"), List.of());
  }

  private CommitOutcome commit(Lease lease, String label, Supplier<CommitState> states) {
    return committer.commitAll(
        lease,
        Map.of(-1L, LoadRequest.of(label)),
        states,
        _ -> 1,
        state -> new CatalogChange(state.snapshot()));
  }

  @Test
  void testEpochThatFollowsAnotherMakesTwoRoundTrips() {
    Lease spare = commit(committer.openWrite(), "a", this::read).nextLease().orElseThrow();
    calls.clear();

    CommitState state = read();
    assertThat(state.endsWith(spare)).isTrue();
    assertThat(state.labels().committed("a")).isPresent();
    commit(spare, "b", () -> state);

    assertThat(calls).containsExactly("readAll", "apply");
  }

  @Test
  void testNewProducersShareOneRoundTrip() {
    commitNewProducers(committer.openWrite(), 0, 1);
    Lease lease = committer.openWrite();
    calls.clear();
    commitNewProducers(lease, 1, 20);
    assertThat(calls).containsExactly("readAll", "list", "apply");
  }

  private void commitNewProducers(Lease lease, long from, long to) {
    Map<Long, LoadRequest> requests = new HashMap<>();
    LongStream.range(from, to)
        .forEach(n -> requests.put(~n, LoadRequest.of("producer:" + n + ":1")));
    committer.commitAll(
        lease,
        requests,
        () ->
            committer.commitState(
                requests.values().stream().map(LoadRequest::label).toList(), List.of()),
        _ -> 0,
        state -> {
          requests.values().forEach(state.labels()::check);
          return new CatalogChange(state.snapshot());
        });
  }

  @Test
  void testPinReadsAFewChangedTablesAtOnce() {
    other.users().bootstrap(() -> ScramVerifier.of("password"));
    committer.pin().close();
    committer.users().refreshAfterPin();
    other.update(
        other.openWrite(),
        head -> {
          Snapshot next = head;
          for (int id = 1; id <= 3; id++) {
            Part part =
                Part.of(id, id, false, new PartFacts(1, KeyRanges.ALL, GeometrySummary.NONE));
            next =
                next.withTable(
                    new Table(id, "t" + id, List.of(), List.of()).withPending(List.of(part)));
          }
          return new CatalogChange(next);
        });
    calls.clear();

    assertThat(committer.pin().snapshot().tables()).hasSize(3);
    committer.users().refreshAfterPin();

    assertThat(calls)
        .filteredOn(call -> call.startsWith("read"))
        .containsExactly("readAll", "readEach");
  }

  @Test
  void testRetentionDecodesEachVersionOnce() {
    try (SnapshotPin _ = other.pin();
        Lease lease = other.openWrite()) {
      for (int id = 1; id <= 5; id++) {
        Table table = new Table(1, "t" + id, List.of(), List.of());
        other.update(lease, head -> new CatalogChange(head.withTable(table)));
      }
      Retention first = committer.retention();
      assertThat(committer.retention().snapshots())
          .hasSize(6)
          .zipSatisfy(first.snapshots(), (one, earlier) -> assertThat(one).isSameAs(earlier));
    }
  }

  @Test
  void testSpareLeaseIsOutdatedByALaterId() {
    Lease spare = commit(committer.openWrite(), "a", this::read).nextLease().orElseThrow();

    assertThat(other.newId()).isGreaterThan(spare.newPartId());

    assertThat(read().endsWith(spare)).isFalse();
  }

  @Test
  void testStateFromBeforeARevocationCommitsNothing() {
    Lease lease = committer.openWrite();
    CommitState old = read();
    assertThat(other.fence().resolve(other.fence().newTicket(0))).isEmpty();
    Iterator<CommitState> states = Stream.of(old, read()).iterator();

    CommitOutcome commit = commit(lease, "a", states::next);

    assertThat(states).isExhausted();
    assertThat(commit.nextLease()).isEmpty();
    assertThat(other.openWrites()).isEmpty();
  }
}
