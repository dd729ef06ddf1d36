package org.geoquilt.cluster.write.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.Cell;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;

class WitnessesTest {
  private final Layout layout = layoutOf("abc", "cde", "cfg", "hij");

  @Test
  void thoseWithTheMostTilesSpeakForThem() {
    assertThat(Witnesses.of(layout)).containsOnly("c", "h");
  }

  private static Layout layoutOf(String... replicas) {
    List<Tile> tiles = new ArrayList<>();
    for (Cell cell : Cell.ROOT.children()) {
      tiles.add(new Tile(cell, 1, List.of(replicas[tiles.size()].split(""))));
    }
    return new Layout(tiles);
  }
}
