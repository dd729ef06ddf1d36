package org.geoquilt.join;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.Disguise;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.TestSegments;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/** A table of (id, n, geom) in a few parts, some of whose shapes are giants and some deleted. */
public final class RandomTable {
  static final List<Type> TYPES = List.of(Type.BIGINT, Type.INTEGER, Type.GEOMETRY);
  static final List<Column> COLUMNS =
      List.of(
          new Column("id", Type.BIGINT),
          new Column("n", Type.INTEGER),
          new Column("geom", Type.GEOMETRY));
  static final int N = 1;
  static final int GEOMETRY = 2;

  public final long id;
  public final List<TestSegments> parts = new ArrayList<>();
  public final List<TestSegments> tombstones = new ArrayList<>();

  /** Those that are not deleted. The segments have them in disguise. */
  final List<Object[]> rows = new ArrayList<>();

  private final List<Presence> livePresences = new ArrayList<>();
  private final Map<Long, Presence> presenceById = new TreeMap<>();
  private boolean hasNulls = true;
  private final List<Part> records = new ArrayList<>();
  private final List<Presence> presences = new ArrayList<>();

  RandomTable(long id, Random random, AwkwardShapes shapes, UnaryOperator<Geometry> place) {
    this.id = id;
    List<Supplier<Geometry>> kinds =
        List.of(shapes::point, shapes::shape, shapes::shape, shapes::any);
    Supplier<Geometry> kind = kinds.get(random.nextInt(kinds.size()));
    for (int part = random.nextInt(2); part < 2; part++) {
      Supplier<Geometry> own = random.nextInt(8) == 0 ? shapes::point : kind;
      int oddOneIn = random.nextBoolean() ? random.nextInt(4, 30) : Integer.MAX_VALUE;
      addPart(
          random,
          () -> place.apply(random.nextInt(oddOneIn) == 0 ? unlike(own.get(), shapes) : own.get()),
          45);
    }
  }

  private static Geometry unlike(Geometry usual, AwkwardShapes shapes) {
    return usual instanceof Point ? shapes.shape() : shapes.point();
  }

  /** A table of one kind of geometry, in two parts that each have fewer rows than the limit. */
  public RandomTable(long id, Random random, Supplier<Geometry> kind, int rowLimit) {
    this(id, random, kind, rowLimit, true);
  }

  /** The same, with or without NULLs in n. */
  RandomTable(long id, Random random, Supplier<Geometry> kind, int rowLimit, boolean hasNulls) {
    this.id = id;
    this.hasNulls = hasNulls;
    addPart(random, kind, rowLimit);
    addPart(random, kind, rowLimit);
  }

  void addPart(Random random, Supplier<Geometry> kind, int rowLimit) {
    long part = 10 * id + records.size();
    int ordinaryVertices = random.nextBoolean() ? random.nextInt(3, 12) : Integer.MAX_VALUE;
    long[] rowIds =
        LongStream.range(0, random.nextInt(1, rowLimit))
            .map(row -> 1000L * Math.ceilDiv(rowLimit, 1000) * part + row)
            .toArray();
    List<Object[]> added = new ArrayList<>();
    List<Object[]> stored = new ArrayList<>();
    List<Presence> where = new ArrayList<>();
    GeometrySummary summary = GeometrySummary.NONE;
    Geometry geometry = null;
    for (long rowId : rowIds) {
      geometry = random.nextInt(20) == 0 ? null : random.nextInt(6) == 0 ? geometry : kind.get();
      added.add(
          new Object[] {
            rowId, hasNulls && random.nextInt(10) == 0 ? null : random.nextLong(5), geometry
          });
      Geometry disguised = Disguise.of(geometry);
      stored.add(new Object[] {rowId, added.getLast()[N], disguised});
      where.add(Presence.of(disguised, rowId, ordinaryVertices, 3));
      summary = summary.merge(GeometrySummary.of(disguised, where.getLast()));
    }
    parts.add(
        new TestSegments(
            part, new SegmentSchema(TYPES, GEOMETRY), Batch.ofRows(TYPES, stored), rowIds, where));
    records.add(new Part(part, false, rowIds.length, KeyRanges.ALL, summary));
    presences.addAll(where);
    for (int row = 0; row < rowIds.length; row++) {
      presenceById.put(rowIds[row], where.get(row));
    }

    int deleted = random.nextInt(3) == 0 ? rowIds.length / 4 : 0;
    if (deleted > 0) {
      tombstones.add(
          TestSegments.tombstones(
              part + 5, LongStream.of(rowIds).limit(deleted).toArray(), where.subList(0, deleted)));
    }
    rows.addAll(added.subList(deleted, added.size()));
    livePresences.addAll(where.subList(deleted, where.size()));
  }

  /** A part that deletes every live row, and that the table does not have. */
  public TestSegments tombstonesOfAll() {
    return TestSegments.tombstones(
        10 * id + 9, rows.stream().mapToLong(row -> (Long) row[0]).toArray(), livePresences);
  }

  /** Returns a part that deletes some rows, and that the table does not have. */
  TestSegments tombstonesOf(long part, long[] rowIds) {
    return TestSegments.tombstones(
        part, rowIds, LongStream.of(rowIds).mapToObj(presenceById::get).toList());
  }

  List<Long> rowIds() {
    return List.copyOf(presenceById.keySet());
  }

  public LongStream homeKeys() {
    return presences.stream().mapToLong(Presence::homeKey);
  }

  public Table record() {
    return new Table(id, "t" + id, COLUMNS, records);
  }

  Scan scan() {
    return new Scan(id, "t" + id, List.of(0, N, GEOMETRY), TYPES, Expr.TRUE);
  }
}
