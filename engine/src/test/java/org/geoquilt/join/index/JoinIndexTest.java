package org.geoquilt.join.index;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.join.RandomTable;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Polygonal;

class JoinIndexTest {
  private static final long PLENTY = 1 << 30;

  private final Random random = new Random(5);
  private final AwkwardShapes shapes = new AwkwardShapes(random);
  private final Segment points = segment(new RandomTable(1, random, shapes::point, 9000));
  private final Segment areas =
      segment(
          new RandomTable(
              2,
              random,
              () ->
                  Stream.generate(shapes::shape)
                      .filter(Polygonal.class::isInstance)
                      .findFirst()
                      .orElseThrow(),
              30));

  private static Segment segment(RandomTable table) {
    return table.parts.getFirst().covering(KeyRanges.ALL);
  }

  @Test
  void aBlockWithNoRoomOnTheHeapIsReadBackFromDisk() {
    JoinIndex.Lookup onHeap = index(new IndexSpace(PLENTY, 0));
    JoinIndex.Lookup onDisk = index(new IndexSpace(0, PLENTY));
    JoinIndexBlock expected = onHeap.block(0, points.rows());
    assertThat(expected.lists()).isGreaterThan(1);
    assertThat(onDisk.block(0, 1)).isNull();
    onDisk.block(0, points.rows());
    assertThat(onDisk.block(0, 1)).usingRecursiveComparison().isEqualTo(expected);
    assertThat(onDisk.index().heapBytes()).isZero();
    assertThat(onHeap.index().diskBytes()).isZero();
  }

  @Test
  void nothingIsBuiltWhenThereIsNoRoomAnywhere() {
    assertThat(index(new IndexSpace(0, 0)).block(0, points.rows())).isNull();
  }

  @Test
  void blocksWithOneListOrWithHundredsComeBackAsTheyWere() {
    for (int lists : List.of(1, 256, 257)) {
      JoinIndexBlock.Builder builder = new JoinIndexBlock.Builder(lists);
      for (int point = 0; point < lists; point++) {
        builder.add(1000 + point, IntArrayList.of(point));
      }
      JoinIndexBlock contacts = builder.build();
      assertThat(JoinIndexBlock.decode(contacts.encode()))
          .usingRecursiveComparison()
          .isEqualTo(contacts);
    }
  }

  @Test
  void aDiskThatTakesNothingFailsNobody(@TempDir Path directory) throws IOException {
    Path notADirectory = Files.createFile(directory.resolve("spill"));
    SpilledIndexBlocks spilled = new SpilledIndexBlocks(1, MemoryBudget.ofNode(0, notADirectory));
    spilled.put(0, JoinIndexBlock.NONE);
    assertThat(spilled.get(0)).isNull();
    assertThat(spilled.isOpen()).isFalse();
  }

  private JoinIndex.Lookup index(IndexSpace space) {
    Snapshot nothing = new Snapshot(1, List.of(), Layout.UNPLACED);
    TaskContext context = new ScatteredCluster(random, nothing, List.of()).gateway();
    StoredColumn probes = new StoredColumn(null, points, points.tiledColumn(), new int[0]);
    return new JoinIndex(points, Where.ANYWHERE, space).use(probes, areas, context);
  }
}
