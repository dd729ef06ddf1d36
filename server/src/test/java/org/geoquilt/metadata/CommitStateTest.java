package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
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
    return committer.commitState(List.of("a", "b"));
  }

  private CommitOutcome commit(Lease lease, String label, Supplier<CommitState> states) {
    return committer.commitAll(
        lease,
        Map.of(-1L, LoadRequest.of(label)),
        states,
        _ -> true,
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
  void testSpareLeaseIsOutdatedByALaterId() {
    Lease spare = commit(committer.openWrite(), "a", this::read).nextLease().orElseThrow();

    assertThat(other.newId()).isGreaterThan(spare.newPartId());

    assertThat(read().endsWith(spare)).isFalse();
  }

  @Test
  void testStateFromBeforeARevocationCommitsNothing() {
    Lease lease = committer.openWrite();
    CommitState old = read();
    assertThat(other.fence().resolve(other.fence().newTicket())).isEmpty();
    Iterator<CommitState> states = Stream.of(old, read()).iterator();

    CommitOutcome commit = commit(lease, "a", states::next);

    assertThat(states).isExhausted();
    assertThat(commit.nextLease()).isEmpty();
    assertThat(other.openWrites()).isEmpty();
  }
}
