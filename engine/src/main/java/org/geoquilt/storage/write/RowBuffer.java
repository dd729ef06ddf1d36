package org.geoquilt.storage.write;

import static org.geoquilt.storage.format.Blocks.LONG;
import static org.geoquilt.storage.format.SegmentFields.FORM;
import static org.geoquilt.storage.format.SegmentFields.FRAGMENTS;
import static org.geoquilt.storage.format.SegmentFields.HOME_KEY;
import static org.geoquilt.storage.format.SegmentFields.MAX_X;
import static org.geoquilt.storage.format.SegmentFields.MAX_Y;
import static org.geoquilt.storage.format.SegmentFields.MIN_X;
import static org.geoquilt.storage.format.SegmentFields.MIN_Y;
import static org.geoquilt.storage.format.SegmentFields.ROW_ID;
import static org.geoquilt.storage.format.SegmentFields.SHAPE;
import static org.geoquilt.storage.format.SegmentFields.SRID;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.FragmentCodec;
import org.geoquilt.storage.format.SegmentFields;
import org.locationtech.jts.geom.Geometry;

/**
 * A sort buffer: rows on the heap, in the order of their arrival, until they are sorted into a
 * segment.
 */
final class RowBuffer {
  private final SegmentSchema schema;
  private final NumberBuffer[] numbers;
  private final BlobBuffer[] blobs;
  private int rows;

  /** While it holds, the high corners of the boxes are not kept, since they will not be written. */
  private boolean onlyPoints = true;

  RowBuffer(SegmentSchema schema) {
    this.schema = schema;
    numbers = new NumberBuffer[SegmentFields.numberCount(schema.types().size())];
    Arrays.setAll(numbers, _ -> new NumberBuffer());
    blobs = new BlobBuffer[SegmentFields.blobCount(schema.types().size())];
    Arrays.setAll(blobs, _ -> new BlobBuffer());
  }

  /** Returns the bytes that a row keeps of its geometry, or null if it needs none. */
  static byte[] storedShape(Presence presence, Geometry geometry) {
    if (geometry == null
        || (presence.form() == SpatialForm.POINT && Dimensions.of(geometry) == Dimensions.XY)) {
      return null;
    }
    byte[] ewkb = Ewkb.write(geometry);
    if (presence.unsuited()) {
      EdgeChains.markUnsuited(ewkb);
    }
    return ewkb;
  }

  /** Starts a row. The geometry is null if there is none, or none is to be kept. */
  void addRow(long rowId, Presence presence, Geometry geometry) {
    addRow(rowId, presence, geometry, storedShape(presence, geometry));
  }

  /** Does the same, given the row's {@link #storedShape}. */
  void addRow(long rowId, Presence presence, Geometry geometry, byte[] shape) {
    boolean placeless = presence.form() == SpatialForm.PLACELESS;
    Box box = presence.box();
    if (onlyPoints && presence.form().code() > SpatialForm.POINT.code()) {
      keepHighCorners();
    }
    numbers[ROW_ID].add(rowId);
    numbers[FORM].add(presence.form().code());
    numbers[HOME_KEY].add(presence.homeKey());
    numbers[MIN_X].addDouble(placeless ? Double.NaN : box.minX());
    numbers[MIN_Y].addDouble(placeless ? Double.NaN : box.minY());
    if (!onlyPoints) {
      numbers[MAX_X].addDouble(placeless ? Double.NaN : box.maxX());
      numbers[MAX_Y].addDouble(placeless ? Double.NaN : box.maxY());
    }
    if (geometry == null) {
      numbers[SRID].skip();
    } else {
      numbers[SRID].add(geometry.getSRID());
    }
    if (shape != null) {
      blobs[SHAPE].set(rows, shape);
    }
    if (presence.form() == SpatialForm.GIANT) {
      blobs[FRAGMENTS].set(rows, FragmentCodec.encode(presence.fragments()));
      long[] bounds = presence.footprint().bounds();
      byte[] footprint = new byte[Long.BYTES * bounds.length];
      MemorySegment.copy(bounds, 0, MemorySegment.ofArray(footprint), LONG, 0, bounds.length);
      blobs[SegmentFields.FOOTPRINT].set(rows, footprint);
    }
    rows++;
  }

  /** Starts a row for each point, as {@link #addRow} would. Tombstones keep no SRID. */
  void addPoints(long[] rowIds, long[] keys, PointColumn points, boolean keepSrid) {
    int count = keys.length;
    numbers[ROW_ID].addAll(rowIds, count);
    numbers[FORM].addRepeated(SpatialForm.POINT.code(), count);
    numbers[HOME_KEY].addAll(keys, count);
    numbers[MIN_X].addAll(points.x(), count);
    numbers[MIN_Y].addAll(points.y(), count);
    if (!onlyPoints) {
      numbers[MAX_X].addAll(points.x(), count);
      numbers[MAX_Y].addAll(points.y(), count);
    }
    if (keepSrid) {
      numbers[SRID].addRepeated(points.srid(), count);
    } else {
      for (int row = 0; row < count; row++) {
        numbers[SRID].skip();
      }
    }
    rows += count;
  }

  private void keepHighCorners() {
    onlyPoints = false;
    for (int row = 0; row < rows; row++) {
      numbers[MAX_X].add(numbers[MIN_X].get(row));
      numbers[MAX_Y].add(numbers[MIN_Y].get(row));
    }
  }

  /** Gives the rows that were last started their other columns. */
  void addColumns(Batch batch) {
    for (int column = 0; column < schema.types().size(); column++) {
      if (column == schema.placing()) {
        continue;
      }
      boolean spatial = schema.types().get(column).isSpatial() && batch.size() > 0;
      PointColumn points = spatial ? PointColumn.of(batch.column(column)) : null;
      if (points != null) {
        addColumn(column, points);
      } else if (batch.column(column) instanceof DictionaryVector(ObjectVector entries, int[] ids)
          && schema.types().get(column).isString()
          && entries.size() <= ids.length) {
        addColumn(column, entries, ids);
      } else {
        addColumn(column, batch.column(column).flat());
      }
    }
  }

  /** The points' EWKB differs only in the coordinates at its end. */
  private void addColumn(int column, PointColumn points) {
    byte[] ewkb = Ewkb.write(Geometries.point(0, 0, points.srid()));
    ByteBuffer coordinates = ByteBuffer.wrap(ewkb).order(ByteOrder.LITTLE_ENDIAN);
    int count = points.x().length;
    numbers[SegmentFields.nulls(column)].addRepeated(0, count);
    for (int row = 0; row < count; row++) {
      coordinates.putDouble(ewkb.length - 2 * Double.BYTES, points.x()[row]);
      coordinates.putDouble(ewkb.length - Double.BYTES, points.y()[row]);
      blobs[SegmentFields.objects(column)].setCopy(rows - count + row, ewkb);
    }
  }

  /** Each entry is looked at once, however many rows have it. */
  private void addColumn(int column, ObjectVector entries, int[] ids) {
    BlobBuffer values = blobs[SegmentFields.objects(column)];
    int[] firstRows = new int[entries.size()];
    Arrays.fill(firstRows, -1);
    for (int row = rows - ids.length, at = 0; at < ids.length; row++, at++) {
      int id = ids[at];
      boolean isNull = id < 0 || entries.isNull(id);
      numbers[SegmentFields.nulls(column)].add(isNull ? 1 : 0);
      if (isNull) {
        numbers[SegmentFields.values(column)].skip();
      } else if (firstRows[id] >= 0) {
        values.repeat(row, firstRows[id]);
      } else {
        values.set(row, schema.types().get(column), entries.get(id));
        firstRows[id] = row;
      }
    }
  }

  private void addColumn(int column, Vector vector) {
    NumberBuffer nulls = numbers[SegmentFields.nulls(column)];
    NumberBuffer values = numbers[SegmentFields.values(column)];
    if (vector instanceof LongVector longs && longs.nulls() == null) {
      nulls.addRepeated(0, vector.size());
      values.addAll(longs.values(), vector.size());
      return;
    }
    if (vector instanceof DoubleVector doubles && doubles.nulls() == null) {
      nulls.addRepeated(0, vector.size());
      values.addAll(doubles.values(), vector.size());
      return;
    }
    for (int row = 0; row < vector.size(); row++) {
      boolean isNull = vector.isNull(row);
      nulls.add(isNull ? 1 : 0);
      if (isNull) {
        values.skip();
      } else if (vector instanceof LongVector longs) {
        values.add(longs.values()[row]);
      } else if (vector instanceof DoubleVector doubles) {
        values.addDouble(doubles.values()[row]);
      } else {
        blobs[SegmentFields.objects(column)].set(
            rows - vector.size() + row, schema.types().get(column), vector.get(row));
      }
    }
  }

  int rows() {
    return rows;
  }

  long heapBytes() {
    return Arrays.stream(numbers).mapToLong(NumberBuffer::heapBytes).sum()
        + Arrays.stream(blobs).mapToLong(BlobBuffer::heapBytes).sum();
  }

  /** Writes all the rows as a segment that covers every key. */
  void writeSorted(PartIdentity part, OutputStream out, Runnable pause) throws IOException {
    int[] sorted = KeyOrder.of(numbers[HOME_KEY].toArray(), numbers[ROW_ID].toArray());
    Arrays.stream(numbers).forEach(field -> field.reorder(sorted));
    // The corners are read again for the bounds of the runs.
    Arrays.stream(numbers, MIN_X, MAX_Y + 1).forEach(NumberBuffer::settle);
    Arrays.stream(blobs).forEach(field -> field.reorder(sorted));
    List<SegmentFields> source = List.of(new SegmentFields(List.of(numbers), List.of(blobs)));
    RowReferences selection = new RowReferences(source, MergeOrder.identity(rows), Map.of());
    SegmentWriter.write(part, schema, KeyRanges.ALL, selection, new BlockOutput(out, pause));
  }
}
