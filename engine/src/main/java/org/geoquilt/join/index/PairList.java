package org.geoquilt.join.index;

import java.util.Arrays;

/** A growing list of pairs, as two arrays: a probe, and a row of the side that it searched. */
public final class PairList {
  // A hot loop may reserve room and then write these itself.
  public int[] probes = {};
  public int[] rows = {};
  public int size;

  public int size() {
    return size;
  }

  public void reserve(int more) {
    if (size + more > probes.length) {
      probes = Arrays.copyOf(probes, Math.max(2 * probes.length, size + more) + 16);
      rows = Arrays.copyOf(rows, probes.length);
    }
  }

  public void add(int probe, int row) {
    reserve(1);
    probes[size] = probe;
    rows[size++] = row;
  }
}
