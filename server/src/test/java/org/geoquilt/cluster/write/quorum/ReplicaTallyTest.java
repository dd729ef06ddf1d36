package org.geoquilt.cluster.write.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.geoquilt.catalog.Part;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One tile lies on the workers a, b and c, and a load has two parts. */
class ReplicaTallyTest {
  private static final List<String> WORKERS = List.of("a", "b", "c");
  private static final Layout LAYOUT = new Layout(List.of(new Tile(Cell.ROOT, 1, WORKERS)));

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final ReplicaTally tally = new ReplicaTally(catalog);
  private final StagedPart first = part(1, KeyRanges.ALL);
  private final StagedPart second = part(2, KeyRanges.of(Cell.ROOT.children().getFirst()));
  private final List<StagedPart> load = List.of(first, second);

  @BeforeEach
  void join() {
    WORKERS.forEach(
        name -> catalog.members().join(new Registration(name, Member.Role.WORKER, name, name, 1)));
    tally.look(LAYOUT);
  }

  @Test
  void testLoadIsSavedOnlyWhenTwoReplicasHaveAllItsParts() {
    sync("a", first);
    sync("b", second);
    sync("c", first);
    sync("c", second);
    assertThat(tally.unsaved(load)).isPresent();
    assertThat(tally.holders(load, LAYOUT)).isEmpty();
    assertThat(tally.unsavable(load)).isEmpty();

    sync("a", second);
    assertThat(tally.unsaved(load)).isEmpty();
    assertThat(tally.holders(load, LAYOUT)).isPresent();
  }

  @Test
  void testLoadIsUnsavableWhenTwoReplicasRefuseDifferentParts() {
    sync("a", first);
    sync("b", second);
    refuse("a", second);
    assertThat(tally.unsavable(load)).isEmpty();

    refuse("b", first);
    assertThat(tally.unsavable(load)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void testWorkerThatWasGivenUpIsTriedAgain(boolean restarts) {
    sync("a", first);
    SqlException refused = new SqlException(SqlState.UNAVAILABLE, "Connection refused");
    for (int part = 3; part < 6; part++) {
      absorb(new ReplicaRequest.Failed(shipment("a", part(part, KeyRanges.ALL)), refused));
    }
    ReplicaRequest probe = new ReplicaRequest.Probe("a", List.of());
    absorb(new ReplicaRequest.Done(probe, 1, KeyRanges.ALL));
    assertThat(tally.stateOf("a").beginShipment(2, KeyRanges.ALL)).isFalse();

    if (restarts) {
      catalog.members().join(new Registration("a", Member.Role.WORKER, "a", "a", 2));
    } else {
      tally.stateOf("a").forgetProbe();
    }
    absorb(new ReplicaRequest.Done(probe, restarts ? 2 : 1, KeyRanges.ALL));

    assertThat(tally.stateOf("a").beginShipment(2, KeyRanges.ALL)).isTrue();
  }

  @Test
  void testReplicaWithAGapDoesNotCount() {
    sync("a", second);
    sync("c", second);
    // The gap lies in the tile, but not at the keys of this load.
    probe("c", second.part().footprint());

    assertThat(tally.unsaved(List.of(second))).isPresent();
    assertThat(tally.holders(List.of(second), LAYOUT)).isEmpty();
    assertThat(tally.unreached(new ReplicaTally.Proof(second.part().footprint(), 2), false))
        .isPresent();
    assertThat(tally.unsavable(List.of(second))).isEmpty();
    probe("b", KeyRanges.NONE);
    assertThat(tally.unreached(new ReplicaTally.Proof(second.part().footprint(), 2), true))
        .isEmpty();

    probe("c", KeyRanges.ALL);

    assertThat(tally.unsaved(List.of(second))).isEmpty();
  }

  @Test
  void testNewReplicaOfASharedTileNeedsOnlyTheLoad() {
    catalog.members().join(new Registration("d", Member.Role.WORKER, "d", "d", 1));
    tally.look(new Layout(List.of(new Tile(Cell.ROOT, 1, List.of("a", "b", "c", "d")))));
    List.of("a", "b", "d").forEach(worker -> sync(worker, first));
    probe("d", KeyRanges.NONE);

    assertThat(tally.unsaved(List.of(first))).isEmpty();

    probe("d", KeyRanges.ALL);
    probe("b", KeyRanges.NONE);

    assertThat(tally.unsaved(List.of(first))).isPresent();
  }

  private void probe(String worker, KeyRanges held) {
    absorb(new ReplicaRequest.Done(new ReplicaRequest.Probe(worker, List.of()), 1, held));
  }

  private static StagedPart part(long id, KeyRanges footprint) {
    return new StagedPart.Stored(new Part(id, false, 1, footprint, GeometrySummary.NONE));
  }

  private void sync(String worker, StagedPart staged) {
    absorb(new ReplicaRequest.Done(shipment(worker, staged), 1, staged.part().footprint()));
    probe(worker, KeyRanges.ALL);
  }

  private void refuse(String worker, StagedPart staged) {
    absorb(
        new ReplicaRequest.Failed(
            shipment(worker, staged), new SqlException(SqlState.DISK_FULL, "full")));
  }

  private static ReplicaRequest shipment(String worker, StagedPart staged) {
    return new ReplicaRequest.Copy(
        worker, staged.part().ref(), staged.part().footprint(), List.of());
  }

  private void absorb(ReplicaRequest.Report report) {
    String worker = report.request().worker();
    tally.stateOf(worker).absorb(report, catalog.members().named(worker).orElseThrow(), 0);
  }
}
