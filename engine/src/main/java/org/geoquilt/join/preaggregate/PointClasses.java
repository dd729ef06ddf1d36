package org.geoquilt.join.preaggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.operator.key.PairCoder;
import org.geoquilt.operator.key.RowCoder;
import org.geoquilt.plan.PreAggregate;

/**
 * The equivalence classes of one segment's points so far, each with a point that represents it.
 * Points are in one class if they have the same signature and the same keys. Class {@link #DROPPED}
 * takes the points that no join would keep, and is never handed on.
 */
final class PointClasses {
  static final int DROPPED = 0;

  /** A signature or a pair's code that has no class yet. */
  static final int UNKNOWN = -1;

  private final MatchSignatures signatures;
  private final RowCoder keys;
  private final PairCoder pairs = new PairCoder();
  private final IntArrayList representatives = IntArrayList.of(-1);

  /** By one more than the signature or, if there are keys, than the code of the pair of both. */
  private int[] classOfCode = {DROPPED};

  PointClasses(PreAggregate plan, List<IndexedEdge> edges) {
    signatures = new MatchSignatures(edges);
    keys = new RowCoder(plan.keys().stream().map(plan.scan().types()::get).toList());
  }

  int size() {
    return representatives.size();
  }

  long bytes() {
    return signatures.bytes()
        + keys.bytes()
        + pairs.bytes()
        + (long) Integer.BYTES * (classOfCode.length + size());
  }

  int[] representatives(int from, int to) {
    return Arrays.copyOfRange(representatives.elements(), from, to);
  }

  /** See {@link MatchSignatures#of}. */
  int[] signatures(BlockSlots slots, int[] some, int count) {
    return signatures.of(slots, some, count);
  }

  /** Returns the class of a signature or of a pair's code, or {@link #UNKNOWN}. */
  int find(int code) {
    return code + 1 < classOfCode.length ? classOfCode[code + 1] : UNKNOWN;
  }

  boolean knowsAll(int[] codes, int count) {
    int signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= find(codes[i]);
    }
    return signs >= 0;
  }

  /** Makes the class of a code that has none. */
  int add(int code, int representative) {
    if (code + 1 >= classOfCode.length) {
      int known = classOfCode.length;
      classOfCode = Arrays.copyOf(classOfCode, 2 * code + 64);
      Arrays.fill(classOfCode, known, classOfCode.length, UNKNOWN);
    }
    classOfCode[code + 1] = size();
    representatives.add(representative);
    return classOfCode[code + 1];
  }

  /**
   * Gives each of a block's first rows a class that no other point will join, and returns those.
   */
  int[] addEachAlone(int firstRow, int[] offsets, int count) {
    for (int i = 0; i < count; i++) {
      representatives.add(firstRow + offsets[i]);
    }
    return RowNumbers.range(size() - count, size());
  }

  /** Returns the classes of rows with these signatures and keys, and makes those that are new. */
  int[] of(int[] signatureOfRow, Batch keyValues, int firstRow, int[] offsets) {
    int[] keyCodes = keys.encode(keyValues);
    int[] classes = pairs.encode(signatureOfRow, signatures.size(), keyCodes, keys.size());
    for (int i = 0; i < classes.length; i++) {
      int known = find(classes[i]);
      classes[i] = known != UNKNOWN ? known : add(classes[i], firstRow + offsets[i]);
    }
    return classes;
  }
}
