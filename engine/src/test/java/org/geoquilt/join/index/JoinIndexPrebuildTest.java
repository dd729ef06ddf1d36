package org.geoquilt.join.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.join.RandomTable;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

class JoinIndexPrebuildTest {
  private static final JoinIndex.Kind ALL = new JoinIndex.Kind(Where.ANYWHERE, JoinIndex.Pairs.ALL);

  private final Random random = new Random(3);

  @Test
  void testIndexForSemiJoinsHasThePairsBeyondTheBorder() {
    TestSegments squares =
        Stream.generate(() -> new RandomTable(1, random, this::square, 12_000).parts.getFirst())
            .filter(part -> part.covering(KeyRanges.ALL).rows() > 6000)
            .findFirst()
            .orElseThrow();
    Segment whole = squares.covering(KeyRanges.ALL);
    Segment cut = squares.covering(KeyRanges.of(0, whole.homeKey(whole.rows() * 3 / 4)));
    DerivedDataCache ahead = newCache();
    JoinIndexPrebuild.build(cut, List.of(cut), KeyRanges.ALL, ahead, () -> {});
    JoinIndex prebuilt = JoinIndex.of(cut, cut, ALL, ahead);
    JoinIndex covered = JoinIndex.of(cut, cut, ahead);
    JoinIndex expected = JoinIndex.of(cut, cut, ALL, newCache());

    int shared = 0;
    for (int block : prebuilt.builtBlocks()) {
      expected.rebuild(block, cut, cut, () -> {});
      assertThat(prebuilt.onHeap(block).encode()).isEqualTo(expected.onHeap(block).encode());
      shared += prebuilt.onHeap(block).equals(covered.onHeap(block)) ? 1 : 0;
    }
    assertThat(prebuilt.builtBlocks()).hasSize(expected.candidateBlocks());
    assertThat(shared).isBetween(1, expected.candidateBlocks() - 1);
  }

  private Geometry square() {
    double x = 1 + random.nextDouble();
    double y = 1 + random.nextDouble();
    return Geometries.factory(0).toGeometry(new Envelope(x, x + 0.02, y, y + 0.02));
  }

  private static DerivedDataCache newCache() {
    return new DerivedDataCache(1 << 30, 0, Duration.ofHours(1));
  }
}
