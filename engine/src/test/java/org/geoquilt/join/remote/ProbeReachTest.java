package org.geoquilt.join.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

class ProbeReachTest {
  private static final Box EXTENT = new Box(-40, 0, 40, 40);

  /** A few of its edges lie east of x = 0, where a quarter of the grid begins. */
  private static final Geometry POKING_GIANT = disc(-0.495, 10, 0.5, 300);

  private static final KeyRanges WEST = KeyRanges.of(Cell.around(Grid.key(-1, 1), 1));

  @Test
  void testGiantReachesNoFurtherThanItsBox() {
    ProbeReach reach = reachOf(POKING_GIANT);
    KeyRanges far = KeyRanges.of(Cell.covering(new Box(2, 2, 30, 30), 6));
    assertThat(reach.probes().stored.segment.footprint(0).contains(far)).isTrue();

    assertThat(reach.of(new int[] {0}).contains(Grid.key(0.001, 10))).isTrue();
    assertThat(reach.of(new int[] {0}).intersects(far)).isFalse();
    assertThat(reach.meets(0, far)).isFalse();
  }

  @Test
  void testGiantLiesWithinKeysThatHoldItsBox() {
    KeyRanges near = KeyRanges.of(Cell.covering(new Box(-2, 8, 1, 12), 3));
    Segment segment = segmentOf(near, POKING_GIANT);
    DerivedData derived = new DerivedData(segment, new DerivedDataCache(0, 0, Duration.ZERO));
    assertThat(near.contains(segment.footprint(0))).isFalse();

    assertThat(derived.shapesWithin(near)).containsExactly(1);
    assertThat(derived.shapesWithin(WEST)).containsExactly(0);
  }

  @Test
  void testOnlyLargeGiantIsWide() {
    ProbeReach reach = reachOf(POKING_GIANT, disc(-0.1, 3, 0.5, 2), disc(-1, 28, 12, 300));

    assertThat(IntStream.range(0, 3).filter(reach::isWideGiant)).hasSize(1);
  }

  private static Geometry disc(double x, double y, double radius, int edgesInQuadrant) {
    return new GeometryFactory().createPoint(new Coordinate(x, y)).buffer(radius, edgesInQuadrant);
  }

  private static Segment segmentOf(KeyRanges coverage, Geometry... shapes) {
    List<Type> types = List.of(Type.GEOMETRY);
    Batch rows = Batch.ofRows(types, Stream.of(shapes).map(shape -> new Object[] {shape}).toList());
    List<Presence> presences =
        IntStream.range(0, shapes.length).mapToObj(row -> Presence.of(shapes[row], row)).toList();
    long[] ids = LongStream.range(0, shapes.length).toArray();
    return new TestSegments(1, new SegmentSchema(types, 0), rows, ids, presences)
        .covering(coverage);
  }

  /** Stores the shapes in a segment that covers the west, and probes with all of them. */
  private static ProbeReach reachOf(Geometry... shapes) {
    Segment segment = segmentOf(WEST, shapes);
    var probes = new StoredColumn(null, segment, 0, RowNumbers.range(0, shapes.length));
    var expansion = new EnvelopeExpansion(Reach.INTERSECTION, GeometrySummary.NONE);
    return new ProbeReach(
        new BatchIndex(probes, null, expansion, true),
        EXTENT,
        new DerivedDataCache(1 << 20, 0, Duration.ZERO));
  }
}
