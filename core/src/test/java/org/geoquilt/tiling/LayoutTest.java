package org.geoquilt.tiling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.junit.jupiter.api.Test;

class LayoutTest {
  @Test
  void testReplicaSetsAgreeWithTheTiles() {
    SplittableRandom random = new SplittableRandom(1);
    List<Tile> tiles = new ArrayList<>();
    for (Cell quarter : Cell.ROOT.children()) {
      for (Cell cell : quarter.children()) {
        tiles.add(new Tile(cell, random.nextInt(100), List.of("a", "w" + random.nextInt(3))));
      }
    }
    Layout layout = new Layout(tiles);
    assertThat(layout.replicaSets()).hasSize(3);
    for (int round = 0; round < 200; round++) {
      KeyRanges asked =
          round == 0
              ? KeyRanges.ALL
              : new KeyRanges(random.longs(4, 0, Grid.KEY_LIMIT).sorted().toArray());
      KeyRanges found = KeyRanges.NONE;
      for (ReplicaSet set : layout.replicaSets(asked)) {
        List<Tile> own = tiles.stream().filter(t -> t.replicas().equals(set.replicas())).toList();
        assertThat(set.keys())
            .isEqualTo(KeyRanges.of(own.stream().map(Tile::cell).toList()).intersection(asked));
        assertThat(set.weight())
            .isCloseTo(own.stream().mapToDouble(t -> weightIn(t, asked)).sum(), within(1e-6));
        found = found.union(set.keys());
      }
      assertThat(found).isEqualTo(asked);
    }
  }

  private static double weightIn(Tile tile, KeyRanges ranges) {
    KeyRanges part = ranges.intersection(KeyRanges.of(tile.cell()));
    double keys = 0;
    for (int range = 0; range < part.size(); range++) {
      keys += (double) (part.endKey(range) - part.firstKey(range));
    }
    return tile.weight() * keys / (tile.cell().endKey() - tile.cell().firstKey());
  }
}
