package org.geoquilt.storage.write;

import static org.geoquilt.storage.Segment.RUN_ROWS;
import static org.geoquilt.storage.format.SegmentFields.FORM;
import static org.geoquilt.storage.format.SegmentFields.FRAGMENTS;
import static org.geoquilt.storage.format.SegmentFields.HOME_KEY;
import static org.geoquilt.storage.format.SegmentFields.MIN_X;
import static org.geoquilt.storage.format.SegmentFields.SHAPE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.format.BlobPacking;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.FragmentCodec;
import org.geoquilt.storage.format.NumberPacking;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentDescriptor;
import org.geoquilt.storage.format.SegmentFields;
import org.locationtech.jts.geom.Envelope;

/** Writes selected rows as a segment file, a field at a time, in constant memory. */
final class SegmentWriter {
  private final RowReferences selection;
  private final SegmentSchema schema;
  private final KeyRanges coverage;
  private final BlockOutput out;
  private final int rows;

  private SegmentWriter(
      RowReferences selection, SegmentSchema schema, KeyRanges coverage, BlockOutput out) {
    this.selection = selection;
    this.schema = schema;
    this.coverage = coverage;
    this.out = out;
    rows = selection.rows();
  }

  static void write(
      PartIdentity part,
      SegmentSchema schema,
      KeyRanges coverage,
      RowReferences selection,
      BlockOutput out)
      throws IOException {
    new SegmentWriter(selection, schema, coverage, out).write(part);
  }

  private void write(PartIdentity part) throws IOException {
    int columns = schema.types().size();
    List<NumberPacking> numbers = new ArrayList<>();
    for (int field = 0; field < SegmentFields.numberCount(columns); field++) {
      boolean implied = selection.onlyPoints() && SegmentFields.followsFromPoint(field);
      Numbers values = implied ? new NumberBuffer() : selection.number(field);
      numbers.add(NumberPacking.write(out, rows, values));
    }
    List<BlobPacking> blobs = new ArrayList<>();
    for (int field = 0; field < SegmentFields.blobCount(columns); field++) {
      blobs.add(writeBlobs(field));
    }
    long runBounds = writeRunBounds();
    Numbers keys = selection.number(HOME_KEY);
    int runs = Math.ceilDiv(rows, RUN_ROWS);
    NumberPacking runKeys =
        NumberPacking.write(out, runs, 0, Grid.KEY_LIMIT, run -> keys.get(run * RUN_ROWS));
    out.finish(
        new SegmentDescriptor(part, coverage, schema, rows, numbers, blobs, runBounds, runKeys)
            .encode());
  }

  private BlobPacking writeBlobs(int field) throws IOException {
    Blobs values = selection.blob(field);
    if (values.isBlank()) {
      return BlobPacking.blank(rows);
    } else if (field == SHAPE) {
      return writeShapes(values);
    } else if (field == FRAGMENTS) {
      return BlobPacking.write(out, rows, row -> fragments(values.get(row), row));
    } else if (field != SegmentFields.FOOTPRINT
        && schema.types().get(field - SegmentFields.objects(0)).isString()) {
      return BlobPacking.writeText(out, rows, values);
    }
    return BlobPacking.write(out, rows, values);
  }

  /** A giant is whole only where its home is covered. */
  private BlobPacking writeShapes(Blobs shapes) throws IOException {
    Numbers forms = selection.number(FORM);
    if (forms.greatest() < SpatialForm.GIANT.code()) {
      return BlobPacking.write(out, rows, shapes);
    }
    Numbers keys = selection.number(HOME_KEY);
    return BlobPacking.write(
        out,
        rows,
        row ->
            forms.get(row) == SpatialForm.GIANT.code() && !coverage.contains(keys.get(row))
                ? List.of()
                : List.of(shapes.get(row)));
  }

  private List<MemorySegment> fragments(MemorySegment own, int row) {
    if (own.byteSize() == 0) {
      return List.of();
    }
    List<MemorySegment> copies = new ArrayList<>(List.of(own));
    copies.addAll(selection.otherFragments(row));
    return FragmentCodec.within(copies, coverage);
  }

  private long writeRunBounds() throws IOException {
    long offset = out.align();
    int stored = selection.onlyPoints() ? 2 : 4;
    long[][] sides = new long[stored][Math.min(rows, Numbers.CHUNK)];
    for (int from = 0, count; from < rows; from += count) {
      count = Math.min(Numbers.CHUNK, rows - from);
      for (int side = 0; side < stored; side++) {
        selection.number(MIN_X + side).copy(from, from + count, sides[side], 0);
      }
      for (int first = 0; first < count; first += RUN_ROWS) {
        writeRoundedOutwards(around(sides, first, Math.min(count, first + RUN_ROWS)));
      }
    }
    return offset;
  }

  /** Of rows whose corners are given as the bits of x, y, and perhaps another x and y. */
  private static Envelope around(long[][] sides, int from, int to) {
    double minX = Double.POSITIVE_INFINITY;
    double minY = Double.POSITIVE_INFINITY;
    double maxX = Double.NEGATIVE_INFINITY;
    double maxY = Double.NEGATIVE_INFINITY;
    // The NaN of a placeless row fails every comparison.
    for (int corner = 0; corner < sides.length; corner += 2) {
      for (int row = from; row < to; row++) {
        double x = Double.longBitsToDouble(sides[corner][row]);
        double y = Double.longBitsToDouble(sides[corner + 1][row]);
        minX = x < minX ? x : minX;
        minY = y < minY ? y : minY;
        maxX = x > maxX ? x : maxX;
        maxY = y > maxY ? y : maxY;
      }
    }
    return minX > maxX ? new Envelope() : new Envelope(minX, maxX, minY, maxY);
  }

  private void writeRoundedOutwards(Envelope box) throws IOException {
    if (box.isNull()) {
      writeFloats(Float.POSITIVE_INFINITY, Float.POSITIVE_INFINITY);
      writeFloats(Float.NEGATIVE_INFINITY, Float.NEGATIVE_INFINITY);
    } else {
      writeFloats(roundDown(box.getMinX()), roundDown(box.getMinY()));
      writeFloats(-roundDown(-box.getMaxX()), -roundDown(-box.getMaxY()));
    }
  }

  private void writeFloats(float first, float second) throws IOException {
    out.writeWord(
        Integer.toUnsignedLong(Float.floatToRawIntBits(first))
            | (long) Float.floatToRawIntBits(second) << Integer.SIZE);
  }

  private static float roundDown(double value) {
    float nearest = (float) value;
    return nearest <= value ? nearest : Math.nextDown(nearest);
  }
}
