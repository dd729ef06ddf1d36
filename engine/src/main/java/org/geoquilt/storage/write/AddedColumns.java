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

  /** Returns those of a table's added columns that one of its segments of rows lacks. */
  public static List<AddedColumn> lackedBy(SegmentFile segment, List<AddedColumn> added) {
    return added.isEmpty()
        ? added
        : added.stream().filter(column -> column.position() >= widthOf(segment)).toList();
  }

  /** Returns the number of the table's columns that the segment has. */
  public static int widthOf(SegmentFile segment) {
    return segment.schema().ofTable().types().size();
  }

  /** Returns a new object for the segment's file, which also reads these columns. */
  public static SegmentFile widen(SegmentFile segment, List<AddedColumn> lacked) {
    checkState(
        lacked.isEmpty() || lacked.getFirst().position() == widthOf(segment),
        "a segment lacks a column that was not added");
    return new SegmentFile(segment.blocks(), lacked.stream().map(AddedColumns::asSegment).toList());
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
