package org.geoquilt.storage.write;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import org.geoquilt.storage.format.Numbers;

/**
 * Run-length encoding: spills the entries of a {@link MergeOrder} as a merge chooses them, with one
 * number for each run of consecutive rows of one source. So copying a large segment, or merging a
 * few rows into one, writes next to no scratch. No run crosses the end of a {@link Numbers#CHUNK}.
 */
final class MergeOrderWriter {
  /** A run is its first entry, with the number of the further ones from this bit on. */
  private static final int LENGTH_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(Numbers.CHUNK);

  private static final long ENTRY_MASK = (1L << LENGTH_SHIFT) - 1;

  private final SpillStream runs;

  /** For each chunk, the number of runs before it. */
  private final IntArrayList firstRuns = new IntArrayList();

  /** For each chunk, its first entry if it is one run, or else MIXED. */
  private final LongArrayList chunks = new LongArrayList();

  private int rows;
  private int writtenRuns;

  // The entries at which the open run begins and ends.
  private long first;
  private long last;

  MergeOrderWriter(SpillStream runs) {
    this.runs = runs;
  }

  int rows() {
    return rows;
  }

  void add(long entry) {
    if (rows % Numbers.CHUNK == 0) {
      writeRun();
      first = entry;
      firstRuns.add(writtenRuns);
      chunks.add(entry);
    } else if (entry != last + 1) {
      writeRun();
      first = entry;
      chunks.set(chunks.size() - 1, MergeOrder.MIXED);
    }
    last = entry;
    rows = Math.incrementExact(rows);
  }

  private void writeRun() {
    if (rows > 0) {
      checkArgument(first <= ENTRY_MASK, "a merge has too many sources");
      runs.writeLong((last - first) << LENGTH_SHIFT | first);
      writtenRuns++;
    }
  }

  MergeOrder finish(Arena arena) {
    writeRun();
    firstRuns.add(writtenRuns);
    runs.finish();
    return new MergeOrder(rows, new Decoder(runs.reader(arena, 1)), chunks::getLong);
  }

  /** Gives the entries back, and keeps those of the chunk that was read last. */
  private final class Decoder implements MergeOrder.Entries {
    private final SpillStream.Reader reader;
    private final long[] decoded = new long[Math.min(rows, Numbers.CHUNK)];
    private int decodedChunk = -1;

    Decoder(SpillStream.Reader reader) {
      this.reader = reader;
    }

    @Override
    public void copy(int from, int to, long[] entries, int at) {
      for (int next = from, taken; next < to; next += taken) {
        int offset = next % Numbers.CHUNK;
        taken = Math.min(to - next, Numbers.CHUNK - offset);
        if (decodedChunk != next / Numbers.CHUNK) {
          decode(next / Numbers.CHUNK);
        }
        System.arraycopy(decoded, offset, entries, at + next - from, taken);
      }
    }

    /**
     * Expands the runs in place. It begins with the last, and so overwrites none that is unread.
     */
    private void decode(int chunk) {
      decodedChunk = -1;
      int firstRun = firstRuns.getInt(chunk);
      int left = firstRuns.getInt(chunk + 1) - firstRun;
      reader.copyLongs(firstRun, firstRun + left, decoded, 0);
      for (int end = Math.min(Numbers.CHUNK, rows - chunk * Numbers.CHUNK); end > left; ) {
        long run = decoded[--left];
        for (long offset = run >>> LENGTH_SHIFT; offset >= 0; offset--) {
          decoded[--end] = (run & ENTRY_MASK) + offset;
        }
      }
      decodedChunk = chunk;
    }
  }
}
