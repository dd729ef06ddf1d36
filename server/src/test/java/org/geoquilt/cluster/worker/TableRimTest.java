package org.geoquilt.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Rim;
import org.geoquilt.storage.layer.RimLayer;
import org.geoquilt.tiling.ReplicaSet;
import org.junit.jupiter.api.Test;

class TableRimTest {
  private static final KeyRanges NEXT_DOOR = KeyRanges.of(1 << 20, 1 << 21);

  private final ChangeLog earlier = loaded(ChangeLog.empty(1), 5);
  private final ChangeLog later = loaded(earlier, 6);
  private final EmptyNeighbour neighbour = new EmptyNeighbour();
  private final TableRim rim =
      new TableRim(
          earlier,
          after -> later.changes().stream().filter(change -> change.version() > after).toList(),
          null,
          neighbour,
          () -> Long.MAX_VALUE,
          (_, _) -> {});

  /** A full worker's tasks are seconds old, so it always knows of changes that they do not. */
  @Test
  void testCopyIsKeptThoughALaterChangeHasTouchedItsKeys() throws Exception {
    rim.refresh();
    rim.noteMiss(earlier, NEXT_DOOR);
    rim.noteMiss(earlier, NEXT_DOOR);
    rim.refresh();
    assertThat(rim.view(earlier, KeyRanges.NONE).held()).isEqualTo(NEXT_DOOR);

    assertThat(rim.view(later, KeyRanges.NONE).held()).isEqualTo(KeyRanges.NONE);
    assertThat(rim.isBehind(later)).isTrue();
    rim.catchUp(later).get();
    assertThat(rim.view(later, KeyRanges.NONE).held()).isEqualTo(NEXT_DOOR);
  }

  /** Keys that were given up and copied again would cost the rim its stored indexes. */
  @Test
  void testStoredRimWaitsForANeighbourThatIsStillStarting() {
    neighbour.refusals = 2;
    rim.restore(storedAtTheEarlierVersion(), later);

    assertThat(rim.isBehind(later)).isFalse();
    assertThat(rim.view(later, KeyRanges.NONE).held()).isEqualTo(NEXT_DOOR);
  }

  @Test
  void testStoredRimDoesNotWaitForChangesThatAreGone() {
    neighbour.hasChanges = false;
    rim.restore(storedAtTheEarlierVersion(), later);

    assertThat(neighbour.calls).isEqualTo(3);
    assertThat(rim.view(later, KeyRanges.NONE).held()).isEqualTo(KeyRanges.NONE);
  }

  private Rim storedAtTheEarlierVersion() {
    RimLayer none = RimLayer.of(KeyRanges.NONE, null, null);
    return new Rim(RimLayer.of(NEXT_DOOR, null, null), none, none, 0, earlier.version());
  }

  private static ChangeLog loaded(ChangeLog log, long version) {
    return log.with(version, List.of(new PartRef(version, false, KeyRanges.ALL)), List.of());
  }

  private static final class EmptyNeighbour implements TableRim.Source {
    int refusals;
    int calls;
    boolean hasChanges = true;

    @Override
    public List<ReplicaSet> neighbours(KeyRanges keys) {
      return keys.intersects(NEXT_DOOR)
          ? List.of(new ReplicaSet(List.of("worker-2"), NEXT_DOOR, 1))
          : List.of();
    }

    @Override
    public List<Rim.Copy> changes(ChangeLog log, long after, KeyRanges keys, long mostBytes) {
      return copy(List.of(), log, after, keys, mostBytes).stream().toList();
    }

    @Override
    public Optional<Rim.Copy> copy(
        List<String> replicas, ChangeLog log, long after, KeyRanges keys, long mostBytes) {
      return ++calls <= refusals || (after > log.floor() && !hasChanges)
          ? Optional.empty()
          : Optional.of(new Rim.Copy(RimLayer.of(keys, null, null), 0));
    }
  }
}
