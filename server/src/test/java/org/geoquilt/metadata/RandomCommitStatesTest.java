package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.security.ScramVerifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what a committer concludes from states that it has kept with a fresh read. */
class RandomCommitStatesTest {
  private static final int PRODUCERS = 4;

  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog committer = new Catalog(ensemble.connect());
  private final Catalog other = new Catalog(ensemble.connect());
  private final long[] numbers = new long[PRODUCERS];

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @BeforeEach
  void create() {
    other.users().bootstrap(() -> ScramVerifier.of("password"));
    change(head -> head.withTable(new Table(1, "t", List.of(), List.of())));
  }

  private void change(UnaryOperator<Snapshot> decide) {
    try (Lease lease = other.openWrite()) {
      other.update(lease, head -> new CatalogChange(decide.apply(head)));
    }
  }

  private static Snapshot withMoreRows(Snapshot head) {
    Part part = new Part(head.version(), 0, false, 1, KeyRanges.ALL, GeometrySummary.NONE);
    return head.withTable(head.table(1).orElseThrow().withPending(List.of(part)));
  }

  private String nextLabel(int producer) {
    return "producer:" + producer + ":" + (numbers[producer] + 1);
  }

  private CommitState.Step commitNext(Catalog node, int producer) {
    String label = nextLabel(producer);
    numbers[producer]++;
    CommitOutcome outcome =
        node.commitAll(
            node.openWrite(),
            Map.of(-1L, LoadRequest.of(label)),
            () -> node.commitState(List.of(label), List.of()),
            _ -> 1,
            state -> new CatalogChange(withMoreRows(state.snapshot())));
    return outcome.step();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void testStateThatHasReachedTheHeadByOwnCommitsEqualsARead(long seed) {
    Random random = new Random(seed);
    int reached = 0;
    for (int round = 0; round < 40; round++) {
      String label = nextLabel(random.nextInt(PRODUCERS));
      CommitState kept = committer.commitState(List.of(label), List.of());
      for (int commits = random.nextInt(1, 4); commits > 0; commits--) {
        switch (random.nextInt(8)) {
          case 0 -> commitNext(other, random.nextInt(PRODUCERS));
          case 1 -> other.fence().resolve(newestTicket()).ifPresent(_ -> {});
          default -> kept = kept.after(commitNext(committer, random.nextInt(PRODUCERS)));
        }
      }
      CommitState read = committer.commitState(List.of(label), List.of());
      if (kept.head().revision() == read.head().revision()) {
        reached++;
        assertThat(kept.head()).isEqualTo(read.head());
        assertThat(kept.snapshot()).isEqualTo(read.snapshot());
        assertThat(kept.counter()).isEqualTo(read.counter());
        assertThat(kept.token()).isEqualTo(read.token());
        assertThat(kept.labels().committed(label)).isEqualTo(read.labels().committed(label));
      }
    }
    assertThat(reached).isPositive();
  }

  private CommitFence.Ticket newestTicket() {
    other.fence().readToken();
    return other.fence().newTicket(0);
  }

  /** The change comes before the committer's read, or between that and its transaction. */
  @ParameterizedTest
  @MethodSource("seeds")
  void testPresumedRightsAreUpheldUnlessADefinitionOrAUserHasChanged(long seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 20; round++) {
      other.users().refresh();
      String users = other.users().stampOlderThan(Duration.ofNanos(-1)).orElseThrow();
      CommitFence.Ticket ticket =
          newestTicket().presuming(Optional.of(new RightsBasis(other.latest().version(), users)));
      boolean isChangedEarly = changeSomething(random);
      List<Boolean> changedLate = new ArrayList<>();
      List<Boolean> upheld = new ArrayList<>();

      committer.commitAll(
          committer.openWrite(),
          Map.of(ticket.id(), LoadRequest.UNLABELLED),
          () -> committer.commitState(List.of(), List.of(ticket)),
          _ -> 0,
          state -> {
            upheld.add(state.upholdsRights(ticket));
            if (changedLate.isEmpty()) {
              changedLate.add(changeSomething(random));
            }
            return new CatalogChange(withMoreRows(state.snapshot()));
          });

      assertThat(upheld.getLast()).isEqualTo(!isChangedEarly && !changedLate.getFirst());
    }
  }

  /** Returns whether the change could have taken a right away. */
  private boolean changeSomething(Random random) {
    int kind = random.nextInt(10);
    long name = random.nextLong(2, Long.MAX_VALUE);
    switch (kind) {
      case 0 -> other.users().update(accounts -> accounts);
      case 1 -> change(head -> head.withTable(new Table(name, "t" + name, List.of(), List.of())));
      case 2 ->
          change(
              head -> {
                Table table = head.table(1).orElseThrow();
                return withMoreRows(
                    head.withTable(table.withIdentity(table.identity().ownedBy("u" + name))));
              });
      default -> change(RandomCommitStatesTest::withMoreRows);
    }
    return kind < 3;
  }
}
