package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.TestSegments;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/** Rows of every kind of column and geometry, and the check that a segment holds just those. */
public record RandomRows(List<Object[]> values, long[] ids, List<Presence> presences) {
  static final SegmentSchema SCHEMA =
      new SegmentSchema(
          List.of(Type.BIGINT, Type.DOUBLE, Type.TEXT, Type.TEXT, Type.NUMERIC, Type.GEOMETRY), 5);

  public static RandomRows of(Random random, int count, long firstId, boolean onlyPoints) {
    List<Object[]> values = new ArrayList<>();
    List<Presence> presences = new ArrayList<>();
    long[] ids = LongStream.range(firstId, firstId + count).toArray();
    int shift = random.nextInt(Long.SIZE);
    for (long id : ids) {
      Object[] row = {
        random.nextLong() >> shift,
        random.nextGaussian(),
        "kind " + random.nextInt(5),
        "é".repeat(random.nextInt(300)) + id,
        BigDecimal.valueOf(random.nextInt(), 2),
        geometry(random, onlyPoints)
      };
      if (random.nextInt(4) == 0) {
        row[random.nextInt(row.length)] = null;
      }
      values.add(row);
      presences.add(Presence.of((Geometry) row[SCHEMA.tiled()], id, 8, 2));
    }
    return new RandomRows(values, ids, presences);
  }

  /** A few rows with long texts, shapes and fragments. */
  static RandomRows ofLongValues(Random random, int count) {
    RandomRows rows = of(random, count, 0, true);
    for (int row = 0; row < rows.ids.length; row++) {
      Geometry ring = Geometries.point(row, random.nextDouble(), 4326).buffer(5, 300);
      rows.values.get(row)[3] = random.longs(1000).boxed().toList().toString();
      rows.values.get(row)[SCHEMA.tiled()] = ring;
      rows.presences.set(row, Presence.of(ring, row, 8, 16));
    }
    return rows;
  }

  private static Geometry geometry(Random random, boolean onlyPoints) {
    Point point = Geometries.point(random.nextInt(40) / 2.0 - 10, random.nextDouble(-10, 10), 4326);
    return switch (random.nextInt(onlyPoints ? 3 : 5)) {
      case 0 -> point;
      case 1 -> point.getFactory().createPoint(Dimensions.XYZ.vertices(point.getX(), 1, 7));
      case 2 -> point.getFactory().createPoint();
      case 3 -> point.buffer(random.nextDouble(0.1, 3), 1);
      default -> point.buffer(random.nextDouble(1, 9), 5);
    };
  }

  /** The cells that hold one of a few random keys near the rows. */
  public static KeyRanges ranges(Random random) {
    List<Cell> cells = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      long key = Grid.key(random.nextDouble(-10, 10), random.nextDouble(-10, 10));
      cells.add(Cell.around(key, random.nextInt(6, 10)));
    }
    cells.add(new Cell(Grid.LEVELS - 3, 64L * random.nextInt(4)));
    return KeyRanges.of(cells);
  }

  Batch batch() {
    return Batch.ofRows(SCHEMA.types(), values);
  }

  public TestSegments part(long id) {
    return new TestSegments(id, SCHEMA, batch(), ids, presences);
  }

  public RandomRows only(IntPredicate kept) {
    int[] rows = IntStream.range(0, ids.length).filter(kept).toArray();
    return new RandomRows(
        Arrays.stream(rows).mapToObj(values::get).toList(),
        Arrays.stream(rows).mapToLong(row -> ids[row]).toArray(),
        Arrays.stream(rows).mapToObj(presences::get).toList());
  }

  /** The segment has exactly those of these rows that are present in its coverage, in order. */
  public void check(Segment segment) {
    List<Integer> expected =
        IntStream.range(0, ids.length)
            .filter(row -> presences.get(row).isIn(segment.coverage()))
            .boxed()
            .sorted(Comparator.comparingLong(row -> presences.get(row).homeKey()))
            .toList();
    assertThat(segment.rows()).isEqualTo(expected.size());
    for (int row = 0; row < segment.rows(); row++) {
      assertThat(segment.rowId(row)).isEqualTo(ids[expected.get(row)]);
      checkPlace(segment, row, presences.get(expected.get(row)));
      Object[] want = values.get(expected.get(row)).clone();
      if (segment.form(row) == SpatialForm.GIANT
          && !segment.coverage().contains(segment.homeKey(row))) {
        want[SCHEMA.tiled()] = null;
      }
      for (int column = 0; column < want.length; column++) {
        Vector read = segment.read(column, new int[] {-1, row});
        assertThat(read.isNull(0)).isTrue();
        assertThat(comparable(read.get(1))).isEqualTo(comparable(want[column]));
      }
    }
  }

  private static Object comparable(Object value) {
    return value instanceof Geometry geometry ? Ewkb.write(geometry) : value;
  }

  private static void checkPlace(Segment segment, int row, Presence presence) {
    assertThat(segment.form(row)).isEqualTo(presence.form());
    assertThat(segment.homeKey(row)).isEqualTo(presence.homeKey());
    assertThat(segment.firstRowFrom(presence.homeKey())).isLessThanOrEqualTo(row);
    assertThat(segment.firstRowFrom(presence.homeKey() + 1)).isGreaterThan(row);
    double[] box = new double[4];
    segment.readBoxes(row, row + 1, box);
    assertThat(new Box(box[0], box[1], box[2], box[3])).isEqualTo(presence.box());
    float[] runs = segment.runBounds();
    int at = row / Segment.RUN_ROWS * 4;
    Box run = new Box(runs[at], runs[at + 1], runs[at + 2], runs[at + 3]);
    assertThat(run.contains(presence.box())).isTrue();
    if (presence.form() == SpatialForm.GIANT) {
      assertThat(segment.footprint(row)).isEqualTo(presence.footprint());
      List<Fragment> within =
          presence.fragments().stream()
              .filter(fragment -> segment.coverage().intersects(fragment.cell()))
              .toList();
      assertThat(FragmentCodec.encode(segment.fragments(row)))
          .isEqualTo(FragmentCodec.encode(within));
    }
  }
}
