package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.PresentRows;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;

/**
 * A k-way merge: makes one segment of several: every row that is present in the new coverage, once,
 * unless a tombstone names it. The heap that this takes does not grow with the rows.
 */
public final class SegmentMerger {
  /**
   * The rows of a file that are present in some key ranges, and that {@code takes} accepts.
   *
   * @param fields the file's fields, laid out as the new segment's are
   */
  public record Source(
      SegmentFile file, KeyRanges keys, SegmentFields fields, IntPredicate takes) {}

  /** Chooses the rows to write. */
  public interface Selection {
    /** The tombstone's source is null if none names the row. */
    boolean keeps(Source source, int row, Source ofTombstone, int tombstone);
  }

  /** A source that has given so many rows in a row probably has a long stretch to itself. */
  private static final int WINS_BEFORE_GALLOPING = 64;

  private final List<Source> sources;
  private final PresentRows[] cursors;
  private final IntPredicate[] takes;

  private final int firstTombstones;
  private final Selection selection;
  private final Tournament queue;
  private final Map<Integer, LongList> otherCopies = new HashMap<>();
  private long seenRows;

  /** A merge that can be written once. The tombstones may be any segments that name rows by id. */
  public SegmentMerger(List<Source> rows, List<Source> tombstones, Selection selection) {
    sources = Stream.concat(rows.stream(), tombstones.stream()).toList();
    firstTombstones = rows.size();
    this.selection = selection;
    cursors =
        sources.stream()
            .map(source -> new PresentRows(source.file(), source.keys()))
            .toArray(PresentRows[]::new);
    takes = sources.stream().map(Source::takes).toArray(IntPredicate[]::new);
    long[] keys = new long[cursors.length];
    Arrays.setAll(keys, this::nextKey);
    queue = new Tournament(keys, this::compareIds);
  }

  /**
   * Writes the segment. For every part among the sources, their coverage must include the new one
   * wherever that part has rows; it may overlap. It calls {@code pause} every few thousand rows.
   */
  public static void write(
      PartIdentity part,
      KeyRanges coverage,
      List<SegmentFile> rows,
      List<SegmentFile> tombstones,
      Volume scratch,
      OutputStream out,
      Runnable pause)
      throws IOException {
    write(part, coverage, rows, tombstones, UnaryOperator.identity(), scratch, out, pause);
  }

  /** The same, with a change to the values of the columns. */
  static void write(
      PartIdentity part,
      KeyRanges coverage,
      List<SegmentFile> rows,
      List<SegmentFile> tombstones,
      UnaryOperator<SegmentFields> change,
      Volume scratch,
      OutputStream out,
      Runnable pause)
      throws IOException {
    List<SegmentFile> filled = rows.stream().filter(segment -> segment.rows() > 0).toList();
    // With no rows at all the schema does not matter: no view shows such a segment.
    SegmentSchema schema = filled.isEmpty() ? SegmentSchema.TOMBSTONES : filled.getFirst().schema();
    new SegmentMerger(
            whole(filled, coverage, change),
            whole(tombstones, coverage, UnaryOperator.identity()),
            (_, _, ofTombstone, _) -> ofTombstone == null)
        .write(part, schema, coverage, scratch, out, pause);
  }

  private static List<Source> whole(
      List<SegmentFile> files, KeyRanges keys, UnaryOperator<SegmentFields> change) {
    return files.stream()
        .map(file -> new Source(file, keys, change.apply(file.fields()), _ -> true))
        .toList();
  }

  /** Writes the segment, whose coverage must contain the keys of all the sources. */
  public void write(
      PartIdentity part,
      SegmentSchema schema,
      KeyRanges coverage,
      Volume scratch,
      OutputStream out,
      Runnable pause)
      throws IOException {
    try (ScratchFile file = new ScratchFile(scratch);
        Arena arena = Arena.ofConfined()) {
      // One block holds the order of about 32,000 rows that come from their sources by turns.
      RowReferences rows = select(new MergeOrderWriter(new SpillStream(file, 1)), arena, pause);
      SegmentWriter.write(part, schema, coverage, rows, new BlockOutput(out, pause));
    }
  }

  private RowReferences select(MergeOrderWriter order, Arena arena, Runnable pause) {
    int leader = -1;
    int wins = 0;
    while (!queue.isEmpty()) {
      countRow(pause);
      int source = queue.first();
      wins = source == leader ? wins + 1 : 0;
      leader = source;
      if (wins == WINS_BEFORE_GALLOPING && source < firstTombstones) {
        gallop(source, order, pause);
        continue;
      }
      int selected = order.rows();
      PresentRows cursor = cursors[source];
      long rowId = cursor.rowId();
      int row = cursor.row();
      long entry = RowReferences.entry(source, row);
      advanceFirst();
      Source ofTombstone = null;
      int tombstone = 0;
      while (!queue.isEmpty() && cursors[queue.first()].rowId() == rowId) {
        if (queue.first() < firstTombstones) {
          entry = joinCopy(entry, queue.first(), selected);
        } else {
          ofTombstone = sources.get(queue.first());
          tombstone = cursors[queue.first()].row();
        }
        advanceFirst();
      }
      if (source >= firstTombstones
          || !selection.keeps(sources.get(source), row, ofTombstone, tombstone)) {
        otherCopies.remove(selected);
      } else {
        order.add(entry);
      }
    }
    List<SegmentFields> fields =
        sources.stream().limit(firstTombstones).map(Source::fields).toList();
    return new RowReferences(fields, order.finish(arena), otherCopies);
  }

  /**
   * Takes the first source's rows up to the next key of any other source, without reading their
   * keys. No copy or tombstone can name one of them, since it would have the same key.
   */
  private void gallop(int source, MergeOrderWriter order, Runnable pause) {
    PresentRows cursor = cursors[source];
    SegmentFile file = cursor.segment();
    long limit = queue.secondKey();
    int end = limit == Tournament.ENDED ? file.rows() : file.firstRowFrom(limit);
    while (cursor.row() < end) {
      countRow(pause);
      if (selection.keeps(sources.get(source), cursor.row(), null, 0)) {
        order.add(RowReferences.entry(source, cursor.row()));
      }
      if (!advance(source)) {
        queue.replaceFirst(Tournament.ENDED);
        return;
      }
    }
    queue.replaceFirst(cursor.homeKey());
  }

  private void countRow(Runnable pause) {
    if (++seenRows % Numbers.CHUNK == 0) {
      pause.run();
    }
  }

  /** Copies differ only for a giant. Returns the one to write: one that is whole, if any is. */
  private long joinCopy(long entry, int source, int selected) {
    PresentRows copy = cursors[source];
    if (copy.segment().form(copy.row()) != SpatialForm.GIANT) {
      return entry;
    }
    long another = RowReferences.entry(source, copy.row());
    boolean whole = copy.segment().coverage().contains(copy.homeKey());
    otherCopies.computeIfAbsent(selected, _ -> new LongArrayList()).add(whole ? entry : another);
    return whole ? another : entry;
  }

  private boolean advance(int source) {
    while (cursors[source].advance()) {
      if (takes[source].test(cursors[source].row())) {
        return true;
      }
    }
    return false;
  }

  private long nextKey(int source) {
    return advance(source) ? cursors[source].homeKey() : Tournament.ENDED;
  }

  private void advanceFirst() {
    queue.replaceFirst(nextKey(queue.first()));
  }

  private int compareIds(int left, int right) {
    // Of equal ids, the rows come before the tombstones.
    int byId = Long.compare(cursors[left].rowId(), cursors[right].rowId());
    return byId != 0 ? byId : Integer.compare(left, right);
  }
}
