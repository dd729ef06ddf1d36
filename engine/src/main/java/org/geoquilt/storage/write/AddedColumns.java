package org.geoquilt.storage.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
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

  /**
   * Returns how many of the table's columns are read from the file, for its rows up to a version.
   * It fails with 58000 if those rows were written with other columns than the table has.
   */
  public static int matchingWidth(SegmentFile segment, long version, List<AddedColumn> added) {
    int width = widthAt(segment, version);
    for (AddedColumn column : added) {
      if (column.position() >= width) {
        requireMatch(column.position() == width, segment, width);
        break;
      } else if (predates(segment, column)) {
        return column.position();
      }
      requireMatch(!column.differsFrom(segment.schema().ids()), segment, column.position());
    }
    return width;
  }

  /**
   * Whether release 0.3 merged what the file has at the position of a column that was added since.
   * That belongs to a column which a forced recovery has lost. A merged part's nonce is its
   * storage.
   */
  private static boolean predates(SegmentFile segment, AddedColumn column) {
    List<Long> since = segment.schema().writtenSince();
    return segment.schema().layer().isPresent()
        && column.wasAddedTo(segment.identity().nonce())
        && (since.isEmpty() || since.get(column.position()) == SegmentSchema.UNKNOWN);
  }

  private static void requireMatch(boolean matches, SegmentFile segment, int position) {
    if (!matches) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "part %d does not have its table's column %d".formatted(segment.part(), position + 1));
    }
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
