package org.geoquilt.storage.write;

import static com.google.common.base.Preconditions.checkState;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.format.SegmentFile;

/** Gives a segment the columns that were added to its table after it was written. */
public final class AddedColumns {
  private AddedColumns() {}

  /**
   * Returns how many columns were written for any of the segment's rows up to a version. The file's
   * other columns must not be read for these rows: a forced recovery may have lost such a column,
   * and given its place to another.
   */
  public static int widthAt(SegmentFile segment, long version) {
    List<Long> since = segment.schema().writtenSince();
    return since.isEmpty()
        ? widthOf(segment)
        : (int)
            since.stream()
                .filter(
                    first ->
                        first != SegmentSchema.NEVER
                            && first <= Math.max(version, since.getFirst()))
                .count();
  }

  /** Returns those of a table's added columns that a segment of this width lacks. */
  public static List<AddedColumn> lackedBy(int width, List<AddedColumn> added) {
    return added.stream().filter(column -> column.position() >= width).toList();
  }

  /** Returns the number of the table's columns that the segment has. */
  public static int widthOf(SegmentFile segment) {
    return segment.schema().ofTable().types().size();
  }

  /**
   * Returns a new object for the segment's file, which reads so many of its columns and then these.
   */
  public static SegmentFile widen(SegmentFile segment, int width, List<AddedColumn> lacked) {
    checkState(
        lacked.isEmpty() || lacked.getFirst().position() == width,
        "a segment lacks a column that was not added");
    return new SegmentFile(
        segment.blocks(), width, lacked.stream().map(AddedColumns::asSegment).toList());
  }

  private static SegmentFile asSegment(AddedColumn column) {
    RowBuffer row = new RowBuffer(new SegmentSchema(List.of(column.type()), -1));
    row.addRow(0, Presence.of(null, 0), null);
    row.addColumns(new Batch(1, List.of(Vector.constant(column.type(), column.decodedValue(), 1))));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      row.writeSorted(new PartIdentity(PartIdentity.NO_CLUSTER, 0, 0), bytes, () -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new SegmentFile(MemorySegment.ofArray(bytes.toByteArray()), "an added column");
  }
}
