package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.geometry.Cell;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;

class CopyPinsTest {
  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final CopyPins pins = catalog.copyPins();
  private final Set<Integer> present = new HashSet<>();

  /** Commits, and the first coordinator keeps up. */
  private void commit(int count) {
    commit(count, CatalogTest::withPart);
  }

  private void commit(int count, BiFunction<Snapshot, Long, Snapshot> change) {
    for (int made = 0; made < count; made++) {
      long part = catalog.newId();
      try (Lease lease = catalog.openWrite()) {
        Snapshot next = catalog.update(lease, base -> new CatalogChange(change.apply(base, part)));
        advance(1, next.version());
      }
      look();
      catalog.trim();
    }
  }

  private CopyPins.Progress at(long version) {
    return new CopyPins.Progress(
        version, catalog.openWrites().stream().findFirst().orElseGet(() -> catalog.newId() + 1));
  }

  private void advance(int coordinator, long version) {
    pins.advance(coordinator, at(version));
  }

  private void look() {
    pins.closeStalled(present::contains);
  }

  private List<Long> retained() {
    return catalog.retention().snapshots().stream().map(Snapshot::version).toList();
  }

  @Test
  void aWriteIsListedBeforeItsIdIsTakenSinceACopyIsReadBetweenTheSteps() {
    MemoryEnsemble.Client store = new MemoryEnsemble().connect();
    List<String> steps = new ArrayList<>();
    store.watch(CatalogEntries.TOP, steps::add, () -> {});
    try (Lease _ = new Catalog(store).openWrite()) {
      assertThat(steps).map(step -> step.replaceFirst("/.*", "")).containsExactly("writes", "ids");
    }
  }

  @Test
  void aCopyThatIsAwayKeepsTheVersionsThatItMayHaveAndNoMoreUntilItIsBack() {
    commit(5);
    advance(2, 5);

    commit(200);
    assertThat(retained()).contains(5L, 5L + CopyPins.STALLED_LOOKS).doesNotContain(4L, 30L, 100L);

    advance(2, 205);
    assertThat(retained()).containsExactly(205L);
  }

  @Test
  void aCopyThatIsAwayKeepsNoLayoutThatCameAfterIt() {
    commit(5);
    advance(2, 5);
    commit(200, CopyPinsTest::reweighed);
    int kept = retained().size();
    commit(200, CopyPinsTest::reweighed);
    assertThat(retained()).contains(5L, 5L + CopyPins.STALLED_LOOKS).hasSize(kept);
  }

  @Test
  void aTransactionBesideItStillKeepsEachLayoutSinceItsSnapshot() {
    commit(5);
    advance(2, 5);
    commit(100, CopyPinsTest::reweighed);
    try (SnapshotPin _ = catalog.pin()) {
      catalog.maintain();
      commit(100, CopyPinsTest::reweighed);
      assertThat(retained())
          .containsAll(LongStream.rangeClosed(105, 205).boxed().toList())
          .doesNotContain(30L, 104L);
    }
  }

  private static Snapshot reweighed(Snapshot base, long weight) {
    return base.withLayout(new Layout(List.of(new Tile(Cell.ROOT, weight, List.of("w")))));
  }

  @Test
  void aForcedRecoveryKeepsThePartsOfWritesThatWereOpenSinceALostCopyMayHaveCommittedThem() {
    long ended = catalog.newId();
    long part;
    try (Lease _ = catalog.openLoad(null)) {
      part = catalog.newId();
      catalog.acceptLoss();
    }
    assertThat(List.of(ended, part))
        .filteredOn(catalog.retention().skippedIds()::contains)
        .containsExactly(part);
  }

  @Test
  void aCopyThatStoppedInAQuietTimeKeepsTheLastVersionBeforeIt() {
    commit(5);
    advance(2, 5);
    for (int look = 0; look < 10 * CopyPins.STALLED_LOOKS; look++) {
      look();
    }

    commit(100);

    assertThat(retained()).contains(5L, 6L);
  }

  @Test
  void aForcedRecoveryNamesTheIdsThatItSkips() {
    long before = catalog.newId();
    catalog.acceptLoss();

    assertThat(List.of(before, before + 1, catalog.newId()))
        .filteredOn(catalog.retention().skippedIds()::contains)
        .containsExactly(before + 1);
  }

  @Test
  void aCopyThatWasLedAgainKeepsWhatItWasSentBesideWhatItHad() {
    commit(5);
    advance(2, 5);
    commit(100);
    pins.lead(at(105), _ -> false);
    commit(3);
    pins.lead(at(108), led -> led == 2);
    commit(100);
    pins.lead(at(208), _ -> false);
    catalog.trim();

    assertThat(retained()).contains(5L, 105L, 108L).doesNotContain(50L, 104L, 135L);
    advance(2, 208);
    assertThat(retained()).containsExactly(208L);
  }

  @Test
  void aCopyThatStillFollowsIsNotTakenForAway() {
    commit(5);
    advance(2, 5);
    present.add(2);
    commit(100);

    assertThat(retained()).containsAll(LongStream.rangeClosed(5, 105).boxed().toList());
  }

  @Test
  void aCopyThatStartsAndDiesAgainAndAgainKeepsNoMoreForIt() {
    commit(5);
    advance(2, 5);
    commit(100);
    for (int start = 0; start < 5; start++) {
      pins.rejoin(2, 5);
      pins.lead(at(catalog.latest().version()), _ -> true);
      commit(30);
      pins.lead(at(catalog.latest().version()), _ -> false);
    }
    pins.rejoin(2, 5);

    assertThat(retained()).contains(5L).noneMatch(version -> version > 20 && version < 190);
  }

  @Test
  void aPartThatOutlivedAForcedRecoveryCanBeCollected() {
    try (Lease _ = catalog.openLoad(null)) {
      commit(1);
      catalog.acceptLoss();
    }
    long part = catalog.latest().listedParts().getFirst().id();
    commit(100, (base, _) -> base.withoutTable(0));
    assertThat(catalog.retention().skippedIds().contains(part)).as("is kept for good").isFalse();
  }

  @Test
  void testPartOfAnAbortedLoadStaysUntilTheLostCommitsOfItsRecoveryAreForgotten() {
    long first = partOfALoadThatARecoveryEnds();
    assertThat(catalog.retention().skippedIds().contains(first)).isTrue();

    catalog.partsInDoubt().forget();
    assertThat(catalog.retention().skippedIds().isEmpty()).isTrue();
    assertThat(catalog.retention().firstOpenId()).isGreaterThan(first);

    long second = partOfALoadThatARecoveryEnds();
    assertThat(List.of(first, second))
        .filteredOn(catalog.retention().skippedIds()::contains)
        .containsExactly(second);
  }

  private long partOfALoadThatARecoveryEnds() {
    long part;
    try (Lease _ = catalog.openLoad(null)) {
      part = catalog.newId();
      catalog.acceptLoss();
    }
    commit(100);
    return part;
  }

  /** A leader that is cut off logs commits that the others never hear of. */
  @Test
  void thePartsOfAWriteThatFailedAsACopyLeftAreKeptUntilItIsBack() {
    commit(5);
    long ended = catalog.newId();
    long part;
    try (Lease _ = catalog.openLoad(null)) {
      part = catalog.newId();
      advance(2, 5);
    }
    commit(1);
    assertThat(catalog.retention().firstOpenId()).isLessThanOrEqualTo(part);

    commit(100);
    assertThat(List.of(ended, part, catalog.newId()))
        .filteredOn(catalog.retention().skippedIds()::contains)
        .containsExactly(part);
    advance(2, 106);
    assertThat(catalog.retention().skippedIds().isEmpty()).isTrue();
  }
}
