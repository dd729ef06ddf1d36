package org.geoquilt.storage.write;

import static org.geoquilt.storage.Segment.RUN_ROWS;
import static org.geoquilt.storage.format.SegmentFields.FORM;
import static org.geoquilt.storage.format.SegmentFields.FRAGMENTS;
import static org.geoquilt.storage.format.SegmentFields.HOME_KEY;
import static org.geoquilt.storage.format.SegmentFields.MAX_X;
import static org.geoquilt.storage.format.SegmentFields.MAX_Y;
import static org.geoquilt.storage.format.SegmentFields.MIN_X;
import static org.geoquilt.storage.format.SegmentFields.MIN_Y;
import static org.geoquilt.storage.write.DamagedCopy.tryRead;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.FragmentCodec;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;

/**
 * Rewrites a segment that has bad blocks, with each value from whichever file has it in a good one.
 * The files may cover different keys and versions, and may all be damaged. For one thread.
 *
 * <p>Rows are matched by their ids. Where a file's ids are bad they are inferred: it holds just the
 * rows that are present in its coverage, in a known order. So if the files of the same part
 * together show as many such rows as it has, then those are its rows. Failing that, a {@link
 * RowAlignment} finds them by their positions.
 */
public final class SegmentMender implements AutoCloseable {
  private record Sighting(long homeKey, long rowId, SegmentFile file, int row) {}

  private final Volume scratch;
  private final List<SegmentFile> files;
  private final Map<SegmentFile, SegmentFile> unchecked;
  private final DamagedCopy own;
  private final MendedRows rows;

  /** Null if they are bad. */
  private final float[] runBounds;

  // These hold the inferred ids.
  private final Arena arena = Arena.ofConfined();
  private final List<ScratchFile> spilled = new ArrayList<>();

  /** Of the other files, those are ignored that cannot have its rows. */
  public SegmentMender(SegmentFile damaged, List<SegmentFile> others, Volume scratch) {
    this(damaged, others, Map.of(), new TieBreaks(), scratch);
  }

  private SegmentMender(
      SegmentFile damaged,
      List<SegmentFile> others,
      Map<SegmentFile, SegmentFile> unchecked,
      TieBreaks ties,
      Volume scratch) {
    this.scratch = scratch;
    this.unchecked = unchecked;
    files = new ArrayList<>(others);
    files.removeIf(file -> !mayHaveRowsOf(damaged, file));
    own = open(damaged);
    rows = new MendedRows(own, files.stream().map(this::open).toList(), ties);
    files.add(damaged);
    runBounds = damaged.onlyPoints() ? null : tryRead(damaged::runBounds).orElse(null);
  }

  /**
   * Writes the whole segment again, even where a value has no copy in a good block: most of a bad
   * block is still right, so the bad ones vote. That is only a guess, and fails with XX001 unless
   * every block comes out with the checksum that it had at first.
   *
   * @param unchecked for each of the files, the same without its checksums
   */
  public static void reconstruct(
      SegmentFile damaged,
      List<SegmentFile> others,
      Map<SegmentFile, SegmentFile> unchecked,
      TieBreaks ties,
      Volume scratch,
      OutputStream out)
      throws IOException {
    try (SegmentMender mender = new SegmentMender(damaged, others, unchecked, ties, scratch)) {
      mender.write(damaged.coverage(), BlockOutput.repeating(damaged.blocks(), out));
    } catch (IllegalArgumentException
        | IllegalStateException
        | IndexOutOfBoundsException
        | ArithmeticException e) {
      throw damaged.blocks().corruption("a guess at a bad block makes no sense: " + e);
    }
  }

  private DamagedCopy open(SegmentFile file) {
    Supplier<Optional<SpilledLongs>> inferred = Suppliers.memoize(() -> inferIds(file));
    Supplier<RowAlignment> aligned = Suppliers.memoize(() -> new RowAlignment(withReplicas(file)));
    return new DamagedCopy(
        file,
        unchecked.get(file),
        row -> inferred.get().map(ids -> ids.get(row)).or(() -> aligned.get().rowId(row)));
  }

  /** The file, and then the others that have the same rows at some of its keys. */
  private List<SegmentFile> withReplicas(SegmentFile target) {
    DamagedCopy copy = new DamagedCopy(target, unchecked.get(target), _ -> Optional.empty());
    return Stream.concat(
            Stream.of(target),
            files.stream()
                .filter(file -> file != target && copy.isReplicaOf(file))
                .filter(file -> file.coverage().intersects(target.coverage())))
        .toList();
  }

  /** A row has the same id and values in a load's segment and in all that were merged from it. */
  private static boolean mayHaveRowsOf(SegmentFile damaged, SegmentFile file) {
    return file.identity().cluster().equals(damaged.identity().cluster())
        && (file.part() != damaged.part() || file.identity().equals(damaged.identity()))
        && (file.rows() == 0
            || (file.tiledColumn() == damaged.tiledColumn()
                && (file.storedColumns() == 0) == (damaged.storedColumns() == 0)));
  }

  /** The home key of a run's first row, if it can be had. */
  public Optional<Long> runKey(int run) {
    SegmentFields all = rows.fields(KeyRanges.NONE, row -> row);
    return tryRead(() -> own.file.runKey(run))
        .or(() -> tryRead(() -> all.number(HOME_KEY).get(run * RUN_ROWS)));
  }

  /** Writes the segment for keys that the damaged one covers. XX001 if a value has no good copy. */
  public void write(KeyRanges keys, OutputStream out) throws IOException {
    write(keys, new BlockOutput(out, () -> {}));
  }

  private void write(KeyRanges keys, BlockOutput out) throws IOException {
    try (ScratchFile file = new ScratchFile(scratch);
        Arena frames = Arena.ofConfined()) {
      SpilledLongs chosen = select(keys, new SpillStream(file), frames);
      SegmentFields fields = rows.fields(keys, at -> (int) chosen.get(at));
      SegmentWriter.write(
          own.file.identity(),
          own.file.schema(),
          keys,
          new RowReferences(List.of(fields), MergeOrder.identity(chosen.size), Map.of()),
          out);
    }
  }

  /** The numbers of the rows that are present at the keys. */
  private SpilledLongs select(KeyRanges keys, SpillStream numbers, Arena frames) {
    SegmentFields all = rows.fields(keys, row -> row);
    boolean every = keys.contains(own.file.coverage());
    for (int run = 0; run < own.runs(); run++) {
      IntPredicate chosen = every ? _ -> true : presenceInRun(run, all, keys);
      int first = run * RUN_ROWS;
      for (int row = first; row - first < RUN_ROWS && row < own.file.rows(); row++) {
        if (chosen.test(row)) {
          numbers.writeLong(row);
        }
      }
    }
    return new SpilledLongs(numbers, frames);
  }

  /** Asks the run's bounds first, so that a value which is lost spoils only the keys near it. */
  private IntPredicate presenceInRun(int run, SegmentFields all, KeyRanges keys) {
    boolean homesMeet = keys.intersects(KeyRanges.of(own.keyFrom(run), afterKeysOf(run)));
    if (homesMeet) {
      return row -> isPresent(all, row, keys);
    } else if (own.file.onlyPoints()) {
      return _ -> false;
    }
    int at = 4 * run;
    boolean boxesMeet =
        runBounds == null
            || keys.intersects(
                new Box(runBounds[at], runBounds[at + 1], runBounds[at + 2], runBounds[at + 3]));
    return row -> {
      long form = all.number(FORM).get(row);
      return (form == SpatialForm.GIANT.code() || (boxesMeet && form > SpatialForm.POINT.code()))
          && isPresent(all, row, keys);
    };
  }

  private long afterKeysOf(int run) {
    return Math.min(own.keyBefore(run + 1), Grid.KEY_LIMIT - 1) + 1;
  }

  private static boolean isPresent(SegmentFields fields, int row, KeyRanges keys) {
    long form = fields.number(FORM).get(row);
    if (form == SpatialForm.GIANT.code()) {
      return FragmentCodec.reach(fields.blob(FRAGMENTS).get(row), keys);
    }
    return keys.contains(fields.number(HOME_KEY).get(row))
        || (form == SpatialForm.ORDINARY.code()
            && keys.intersects(
                new Box(
                    fields.number(MIN_X).getDouble(row),
                    fields.number(MIN_Y).getDouble(row),
                    fields.number(MAX_X).getDouble(row),
                    fields.number(MAX_Y).getDouble(row))));
  }

  /** A k-way merge of the rows that any file shows to be in this one. */
  private Optional<SpilledLongs> inferIds(SegmentFile target) {
    Queue<Sighting> next =
        new PriorityQueue<>(
            Comparator.comparingLong(Sighting::homeKey).thenComparingLong(Sighting::rowId));
    withReplicas(target).forEach(file -> firstSighting(file, 0, target).ifPresent(next::add));
    spilled.add(new ScratchFile(scratch));
    SpillStream ids = new SpillStream(spilled.getLast());
    for (Sighting last = null; !next.isEmpty(); ) {
      Sighting seen = next.remove();
      if (last == null || last.rowId != seen.rowId) {
        ids.writeLong(seen.rowId);
      }
      last = seen;
      firstSighting(seen.file, seen.row + 1, target).ifPresent(next::add);
    }
    return Optional.of(new SpilledLongs(ids, arena)).filter(all -> all.size == target.rows());
  }

  private static Optional<Sighting> firstSighting(SegmentFile file, int from, SegmentFile target) {
    Optional<Sighting> first = Optional.empty();
    for (int at = from; first.isEmpty() && at < file.rows(); at++) {
      int row = at;
      first =
          tryRead(() -> file == target || isPresent(file.fields(), row, target.coverage()))
              .filter(present -> present)
              .flatMap(
                  _ -> tryRead(() -> new Sighting(file.homeKey(row), file.rowId(row), file, row)));
    }
    return first;
  }

  @Override
  public void close() {
    spilled.forEach(ScratchFile::close);
    arena.close();
  }
}
