package org.geoquilt.data.vector;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Dictionary encoding by identity: finds again what a join repeated, once it has been flattened.
 */
public final class SharedValues {
  private static final int LARGE_BYTES = 16 << 10;

  private SharedValues() {}

  public static boolean isLarge(Object value) {
    return HeapSize.ofValue(value) > LARGE_BYTES;
  }

  /** Whether several rows have the very same large value, such as a giant. */
  public static boolean anyLarge(Object[] values) {
    Set<Object> large = Collections.newSetFromMap(new IdentityHashMap<>(2));
    for (Object value : values) {
      if (isLarge(value) && !large.add(value)) {
        return true;
      }
    }
    return false;
  }

  /** The same values, over an {@link ObjectVector} that has each object once, and NULL too. */
  public static DictionaryVector dictionaryOf(Object[] values) {
    IdentityHashMap<Object, Integer> idOfEntry = new IdentityHashMap<>();
    List<Object> entries = new ArrayList<>();
    int[] ids = new int[values.length];
    for (int row = 0; row < ids.length; row++) {
      Integer known = idOfEntry.get(values[row]);
      ids[row] = known == null ? entries.size() : known;
      if (known == null) {
        idOfEntry.put(values[row], entries.size());
        entries.add(values[row]);
      }
    }
    return new DictionaryVector(new ObjectVector(entries.toArray()), ids);
  }
}
