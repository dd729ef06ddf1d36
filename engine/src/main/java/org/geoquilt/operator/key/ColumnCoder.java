package org.geoquilt.operator.key;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;

/** Codes one column, in whatever kinds of vector it arrives. */
public final class ColumnCoder {
  private static final int MOST_ROWS_AN_ENTRY = 8;

  private final ValueCoder values;

  /** One for each depth at which dictionaries are nested. */
  private final List<DictionaryMemo> memos = new ArrayList<>();

  public ColumnCoder(Type type) {
    values = ValueCoder.of(type);
  }

  public int[] encode(Vector vector) {
    return encode(vector, 0);
  }

  private int[] encode(Vector vector, int depth) {
    if (vector instanceof LazyVector lazy) {
      return encode(lazy.loaded(), depth);
    }
    // Following each id costs less than keeping a memo of entries that have few rows each.
    if (vector instanceof DictionaryVector(DictionaryVector entries, int[] ids)
        && ids.length <= MOST_ROWS_AN_ENTRY * (long) entries.size()) {
      return encode(entries.take(ids), depth);
    }
    if (vector instanceof DictionaryVector dictionary) {
      if (depth == memos.size()) {
        memos.add(new DictionaryMemo(entries -> encode(entries, depth + 1)));
      }
      return memos.get(depth).encode(dictionary);
    }
    return values.encode(vector);
  }

  public Vector decode(int[] codes) {
    return values.decode(codes);
  }

  /** The number of codes given out. */
  public int size() {
    return values.size();
  }

  public long bytes() {
    return values.bytes();
  }

  void freeze() {
    values.frozen = true;
  }
}
