package org.geoquilt.storage.write;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
 * <p>Any threads add runs, and then one calls {@link #finish}; after that any number may merge
 * them.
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

  private final RunHeap heap;

  /**
   * Copies on the heap, for all merges to share. A merge of a few rows from here and there would
   * otherwise read and check a whole block for each.
   */
  private final Map<Run, SegmentFile> cached = new ConcurrentHashMap<>();

  private long cachedBytes;

  /** Once the heap has been too small for the part, it is left to the part's buffers. */
  private boolean hasOutgrownHeap;

  /** Of runs that all have this coverage. */
  public SortedRuns(PartIdentity part, KeyRanges coverage, Volume scratch) {
    this(part, coverage, scratch, RunHeap.NONE);
  }

  SortedRuns(PartIdentity part, KeyRanges coverage, Volume scratch, RunHeap heap) {
    this.heap = heap;
    this.part = part;
    this.coverage = coverage;
    this.scratch = scratch;
  }

  /** Any merging calls {@code pause} every few thousand rows. */
  public void add(Source run, Runnable pause) {
    Run stored = store(run);
    synchronized (this) {
      runs.add(stored);
      hasOutgrownHeap = hasOutgrownHeap || runs.size() > FAN_IN || !tryCache();
      if (hasOutgrownHeap) {
        uncache();
      }
      if (runs.size() >= MOST_RUNS) {
        mergeSmallest(FAN_IN, pause);
      }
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

  public synchronized void finish(Runnable pause) {
    while (runs.size() > FAN_IN) {
      mergeSmallest(Math.min(FAN_IN, runs.size() - FAN_IN + 1), pause);
    }
    if (hasOutgrownHeap) {
      tryCache();
    }
  }

  /** Returns the bytes of the runs that were too short to get a file. */
  long shortRunBytes() {
    return runs.stream().mapToLong(run -> run.bytes.heapBytes()).sum();
  }

  void spillShortRuns(ScratchFile shared) {
    runs.forEach(run -> run.bytes.moveTo(shared));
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

  /** Reads back all the runs that have no copy yet, if the heap has room for them. */
  private boolean tryCache() {
    List<Run> lacking = runs.stream().filter(run -> !cached.containsKey(run)).toList();
    long bytes = lacking.stream().mapToLong(run -> run.bytes.size()).sum();
    if (!heap.tryTake(bytes, cachedBytes)) {
      return false;
    }
    cachedBytes += bytes;
    lacking.forEach(run -> cached.put(run, new SegmentFile(run.bytes.onHeap(), name())));
    return true;
  }

  private synchronized void uncache() {
    cached.clear();
    heap.giveBack(cachedBytes);
    cachedBytes = 0;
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
      List<SegmentFile> files = sources.stream().map(run -> open(run, arena)).toList();
      SegmentMerger.write(into, ranges, files, List.of(), change, scratch, out, pause);
    } catch (IOException e) {
      throw DiskErrors.of("merge a load", scratch.path(), e);
    }
  }

  private SegmentFile open(Run run, Arena arena) {
    SegmentFile shared = cached.get(run);
    return shared != null ? shared : new SegmentFile(run.bytes.reader(arena, FRAMES_A_RUN), name());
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
    uncache();
    runs.forEach(run -> run.file.close());
  }
}
