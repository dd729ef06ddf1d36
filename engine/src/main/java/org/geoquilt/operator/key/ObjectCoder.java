package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;

/** Codes text, numerics, geometries and the other values that are objects. */
final class ObjectCoder extends ValueCoder {
  /** A value's share of the table and of the list. */
  private static final int ENTRY_BYTES = 32;

  /** The size of a direct-mapped cache, which serves while there are no more values than that. */
  private static final int RECENT = 64;

  private final String[] recentTexts = new String[RECENT];
  private final int[] recentCodes = new int[RECENT];
  private final Type type;
  private final Object2IntOpenHashMap<Object> codeOfKey = new Object2IntOpenHashMap<>();
  private final List<Object> values = new ArrayList<>();
  private long bytes;

  ObjectCoder(Type type) {
    this.type = type;
    codeOfKey.defaultReturnValue(ABSENT);
  }

  @Override
  int[] encode(Vector flat) {
    Object[] objects = ((ObjectVector) flat).values();
    int[] codes = new int[objects.length];
    for (int row = 0; row < objects.length; row++) {
      codes[row] = recallOrCode(objects[row]);
    }
    return codes;
  }

  /** Texts from a dictionary are a few objects that recur, and a string keeps its hash code. */
  @SuppressWarnings("ReferenceEquality")
  private int recallOrCode(Object value) {
    if (!(value instanceof String text) || values.size() > RECENT) {
      return code(value);
    }
    int place = HashCommon.mix(text.hashCode()) & (RECENT - 1);
    if (recentTexts[place] != text) {
      recentCodes[place] = code(text);
      recentTexts[place] = text;
    }
    return recentCodes[place];
  }

  private int code(Object value) {
    Object key = value == null ? null : ValueOrder.key(type, value);
    int code = codeOfKey.getInt(key);
    if (code == ABSENT && !frozen) {
      code = values.size();
      codeOfKey.put(key, code);
      values.add(value);
      bytes += ENTRY_BYTES + HeapSize.ofValue(value);
    }
    return code;
  }

  @Override
  Vector decode(int[] codes) {
    Object[] objects = new Object[codes.length];
    Arrays.setAll(objects, row -> values.get(codes[row]));
    return new ObjectVector(objects);
  }

  @Override
  int size() {
    return values.size();
  }

  @Override
  long bytes() {
    return bytes;
  }
}
