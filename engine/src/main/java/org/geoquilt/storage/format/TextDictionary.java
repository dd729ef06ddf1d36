package org.geoquilt.storage.format;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Dictionary encoding: numbers the distinct strings of some rows in the order in which they are
 * asked for. Where the rows have {@linkplain Blobs#codes codes}, it reads one string for each code.
 */
final class TextDictionary implements Numbers {
  static final int MOST_ENTRIES = 4096;
  private static final int MOST_BYTES = 1 << 17;
  private static final int MOST_CODES = 1 << 20;

  private final Blobs values;
  private final Numbers codes;

  /** One more than each code's id, or 0. */
  private final int[] idOfCode;

  private final Map<ByteBuffer, Integer> ids = new HashMap<>();
  private final List<MemorySegment> entries = new ArrayList<>();
  private long bytes;

  TextDictionary(Blobs values) {
    this.values = values;
    Numbers given = values.codes();
    codes = given != null && given.greatest() < MOST_CODES ? given : null;
    idOfCode = new int[codes == null ? 0 : (int) codes.greatest() + 1];
  }

  /** Whether the strings are too many for a dictionary. From then on the ids mean nothing. */
  boolean isFull() {
    return entries.size() > MOST_ENTRIES || bytes > MOST_BYTES;
  }

  int size() {
    return entries.size();
  }

  MemorySegment entry(int id) {
    return entries.get(id);
  }

  @Override
  public long least() {
    return 0;
  }

  @Override
  public long greatest() {
    return Math.max(0, entries.size() - 1);
  }

  @Override
  public long get(int row) {
    if (isFull()) {
      return 0;
    }
    MemorySegment value = values.get(row);
    Integer known = ids.putIfAbsent(value.asByteBuffer(), entries.size());
    if (known != null) {
      return known;
    }
    entries.add(value);
    bytes += value.byteSize();
    return entries.size() - 1L;
  }

  @Override
  public void copy(int from, int to, long[] into, int at) {
    if (codes == null) {
      Numbers.super.copy(from, to, into, at);
      return;
    }
    codes.copy(from, to, into, at);
    for (int row = from; row < to; row++) {
      int code = (int) into[at + row - from];
      if (idOfCode[code] == 0) {
        idOfCode[code] = (int) get(row) + 1;
      }
      into[at + row - from] = idOfCode[code] - 1L;
    }
  }
}
