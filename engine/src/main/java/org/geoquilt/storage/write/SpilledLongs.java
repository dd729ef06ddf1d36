package org.geoquilt.storage.write;

import java.lang.foreign.Arena;

/** A list of the longs in a {@link SpillStream}, which are read a few at a time. For one thread. */
final class SpilledLongs {
  private static final int WINDOW = 256;

  final int size;
  private final SpillStream.Reader reader;
  private final long[] window = new long[WINDOW];
  private int from;
  private int to;

  /** Ends the writing of the stream. */
  SpilledLongs(SpillStream longs, Arena frames) {
    longs.finish();
    size = Math.toIntExact(longs.size() / Long.BYTES);
    reader = longs.reader(frames, 1);
  }

  long get(int index) {
    if (index < from || index >= to) {
      from = index;
      to = index + Math.min(WINDOW, size - index);
      reader.copyLongs(from, to, window, 0);
    }
    return window[index - from];
  }
}
