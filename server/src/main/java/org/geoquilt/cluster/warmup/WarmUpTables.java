package org.geoquilt.cluster.warmup;

import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.tiling.Layout;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** Describes three tables in a square of one degree, which a starting gateway plans joins of. */
final class WarmUpTables {
  /** Uneven, and some on the same spot. */
  static final long POINTS = 1;

  /** Small polygons that cover the map. */
  static final long CELLS = 2;

  /** Ragged polygons that overlap, one of them a giant. */
  static final long PATCHES = 3;

  // The columns of all three.
  static final int ID = 0;
  static final int NUMBER = 1;
  static final int DAY = 2;
  static final int NAME = 3;
  static final int GEOMETRY = 4;
  static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.INTEGER, Type.DATE, Type.TEXT, Type.GEOMETRY);

  /** Numbers and days are below this. */
  static final int VALUES = 1000;

  static final int POINTS_A_PART = 60_000;
  static final int CELLS_A_SIDE = 60;
  static final int PATCHES_A_PART = 600;

  private WarmUpTables() {}

  /** Returns the tables as a gateway would know them, with no rows anywhere. */
  static Snapshot described() {
    Geometry shape = Geometries.factory(Geometries.WGS_84).toGeometry(new Envelope(0, 1, 0, 1));
    GeometrySummary shapes = GeometrySummary.of(shape, Presence.of(shape, 1));
    GeometrySummary points =
        GeometrySummary.ofPoints(Box.of(shape), Geometries.WGS_84, new long[POINTS_A_PART]);
    List<Table> tables =
        List.of(
            table(POINTS, new Part(1, false, POINTS_A_PART, KeyRanges.ALL, points)),
            table(
                CELLS,
                new Part(2, false, (long) CELLS_A_SIDE * CELLS_A_SIDE, KeyRanges.ALL, shapes)),
            table(PATCHES, new Part(3, false, PATCHES_A_PART, KeyRanges.ALL, shapes)));
    return new Snapshot(0, tables, Layout.UNPLACED);
  }

  static Table table(long id, Part... parts) {
    List<Column> columns =
        IntStream.range(0, TYPES.size()).mapToObj(i -> new Column("c" + i, TYPES.get(i))).toList();
    return new Table(id, "t" + id, columns, List.of(parts));
  }
}
