package org.geoquilt.storage.write;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.Blocks;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;

/**
 * The runs of an external merge sort, with a bounded fan-in: segments that lie on the heap or in
 * scratch files, and have no row in common. A merge reads them through checked copies of a few
 * blocks each, so when there are too many for that, the smallest are first merged into one.
 *
 * <p>One thread adds runs and calls {@link #finish}; after that any number may merge them.
 */
public final class SortedRuns implements AutoCloseable {
  private static final int FAN_IN = 16;

  /** Each may be an open file. */
  private static final int MOST_RUNS = 3 * FAN_IN;

  /** To tell whether a shape is present, a merge reads seven fields side by side. */
  private static final int FRAMES_A_RUN = 8;

  /** The bytes of a segment file. */
  public interface Source {
    void writeTo(OutputStream out) throws IOException;
  }

  private record Run(ScratchFile file, SpillStream bytes) {}

  private final PartIdentity part;
  private final KeyRanges coverage;
  private final Volume scratch;
  private final List<Run> runs = new CopyOnWriteArrayList<>();

  /** Null unless the runs have been read back. */
  private volatile List<SegmentFile> cached;

  /** Of runs that all have this coverage. */
  public SortedRuns(PartIdentity part, KeyRanges coverage, Volume scratch) {
    this.part = part;
    this.coverage = coverage;
    this.scratch = scratch;
  }

  /** Any merging calls {@code pause} every few thousand rows. */
  public void add(Source run, Runnable pause) {
    runs.add(store(run));
    if (runs.size() >= MOST_RUNS) {
      mergeSmallest(FAN_IN, pause);
    }
  }

  private Run store(Source source) {
    ScratchFile file = new ScratchFile(scratch);
    boolean stored = false;
    try {
      SpillStream bytes = new SpillStream(file);
      source.writeTo(bytes);
      bytes.finish();
      stored = true;
      return new Run(file, bytes);
    } catch (IOException e) {
      throw DiskErrors.of("spool a load", scratch.path(), e);
    } finally {
      if (!stored) {
        file.close();
      }
    }
  }

  public void finish(Runnable pause) {
    while (runs.size() > FAN_IN) {
      mergeSmallest(Math.min(FAN_IN, runs.size() - FAN_IN + 1), pause);
    }
  }

  /** Merges the finished runs into one. */
  void consolidate(Runnable pause) {
    if (runs.size() > 1) {
      mergeSmallest(runs.size(), pause);
    }
  }

  /**
   * Copies the only run as it is, if most of its rows have their homes in these ranges. Otherwise
   * it writes nothing, and returns false.
   */
  boolean tryCopy(KeyRanges ranges, OutputStream out, Runnable pause) {
    if (runs.size() != 1) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      SpillStream.Reader run = runs.getFirst().bytes.reader(arena, FRAMES_A_RUN);
      if (!isMostlyIn(new SegmentFile(run, name()), ranges)) {
        return false;
      }
      byte[] block = new byte[Blocks.BLOCK_BYTES];
      for (long position = 0; position < run.size(); position += block.length) {
        pause.run();
        int length = (int) Math.min(block.length, run.size() - position);
        run.read(position, MemorySegment.ofArray(block).asSlice(0, length));
        out.write(block, 0, length);
      }

      return true;
    } catch (IOException e) {
      throw DiskErrors.of("copy a load", scratch.path(), e);
    }
  }

  private static boolean isMostlyIn(SegmentFile run, KeyRanges ranges) {
    long rows = 0;
    for (int range = 0; range < ranges.size(); range++) {
      rows += run.firstRowFrom(ranges.endKey(range)) - run.firstRowFrom(ranges.firstKey(range));
    }
    return 2 * rows > run.rows();
  }

  /** What {@link #cache} would take of the heap. */
  long bytes() {
    return runs.stream().mapToLong(run -> run.bytes.size()).sum();
  }

  /**
   * Reads the finished runs back, for all merges to share. A merge of a few rows from here and
   * there would otherwise read and check a whole block for each.
   */
  void cache() {
    cached = runs.stream().map(run -> new SegmentFile(run.bytes.onHeap(), name())).toList();
  }

  private String name() {
    return "a run of part " + part.id();
  }

  private void mergeSmallest(int count, Runnable pause) {
    List<Run> smallest =
        runs.stream()
            .sorted(Comparator.comparingLong(run -> run.bytes.size()))
            .limit(count)
            .toList();
    runs.add(store(out -> merge(smallest, part, coverage, UnaryOperator.identity(), out, pause)));
    runs.removeAll(smallest);
    smallest.forEach(run -> run.file.close());
  }

  /** Writes the rows that are present in some ranges as a segment. It counts if this returns. */
  public void merge(KeyRanges ranges, OutputStream out, Runnable pause) {
    merge(part, ranges, UnaryOperator.identity(), out, pause);
  }

  /** The same, as a segment of another part, and with a change to the values of the columns. */
  void merge(
      PartIdentity into,
      KeyRanges ranges,
      UnaryOperator<SegmentFields> change,
      OutputStream out,
      Runnable pause) {
    merge(runs, into, ranges, change, out, pause);
  }

  private void merge(
      List<Run> sources,
      PartIdentity into,
      KeyRanges ranges,
      UnaryOperator<SegmentFields> change,
      OutputStream out,
      Runnable pause) {
    try (Arena arena = Arena.ofConfined()) {
      List<SegmentFile> shared = cached;
      List<SegmentFile> files =
          shared != null
              ? shared
              : sources.stream()
                  .map(run -> new SegmentFile(run.bytes.reader(arena, FRAMES_A_RUN), name()))
                  .toList();
      SegmentMerger.write(into, ranges, files, List.of(), change, scratch, out, pause);
    } catch (IOException e) {
      throw DiskErrors.of("merge a load", scratch.path(), e);
    }
  }

  /** Whether every run still reads as it was written. */
  boolean isIntact() {
    try (Arena arena = Arena.ofConfined()) {
      for (Run run : runs) {
        new SegmentFile(run.bytes.reader(arena, 1), "a run").blocks().verifyStored(() -> {});
      }
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Frees the runs. A thread that is still merging them fails, or writes a whole segment. */
  @Override
  public void close() {
    cached = null;
    runs.forEach(run -> run.file.close());
  }
}
