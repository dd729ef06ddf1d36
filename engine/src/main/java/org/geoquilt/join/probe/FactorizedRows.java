package org.geoquilt.join.probe;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import org.geoquilt.data.vector.Batch;

/**
 * A factorized result in compressed sparse rows: a list of members for each key, and the way to
 * multiply it out.
 */
public final class FactorizedRows {
  /** For each {@code i}, the key at {@code positions[i]} has the member {@code members[i]}. */
  public record Expansion(int[] positions, int[] members) {}

  private final int[] starts;
  private final int[] members;

  /** From the key of each member, which is below {@code keys}, or -1 for none. */
  public FactorizedRows(int[] keyOfMember, int keys) {
    starts = new int[keys + 1];
    for (int key : keyOfMember) {
      starts[key + 1] += key < 0 ? 0 : 1;
    }
    for (int key = 0; key < keys; key++) {
      starts[key + 1] += starts[key];
    }

    members = new int[starts[keys]];
    int[] next = starts.clone();
    for (int member = 0; member < keyOfMember.length; member++) {
      if (keyOfMember[member] >= 0) {
        members[next[keyOfMember[member]]++] = member;
      }
    }
  }

  /** Every member of each of these keys, in chunks of bounded size. A key of -1 has none. */
  public Iterator<Expansion> expand(int[] keys) {
    long total = 0;
    for (int key : keys) {
      total += key < 0 ? 0 : starts[key + 1] - starts[key];
    }
    return new Expansions(keys, total);
  }

  private final class Expansions extends AbstractIterator<Expansion> {
    private static final int MOST_PAIRS = 2 * Batch.TARGET_ROWS;

    /**
     * Keeps the mark at the start of a list, its members' distance from the output, from being 0.
     */
    private static final int BIAS = MOST_PAIRS;

    private final int[] keys;
    private long remaining;
    private int position = -1;
    private int member;
    private int end;

    Expansions(int[] keys, long total) {
      this.keys = keys;
      remaining = total;
    }

    @Override
    protected Expansion computeNext() {
      int size = (int) Math.min(remaining, MOST_PAIRS);
      remaining -= size;
      int[] positions = new int[size];
      int[] found = new int[size];
      // The lengths of lists are hard to predict, so only the start of each is marked at first.
      for (int at = 0; at < size; ) {
        if (member == end) {
          int key = keys[++position];
          member = key < 0 ? end : starts[key];
          end = key < 0 ? end : starts[key + 1];
        }
        int count = Math.min(end - member, size - at);
        positions[at] = position;
        found[at] = member - at + BIAS;
        member += count;
        at += count;
      }
      for (int i = 0, last = 0, shift = 0; i < size; i++) {
        last = Math.max(last, positions[i]);
        shift = found[i] == 0 ? shift : found[i];
        positions[i] = last;
        found[i] = members[i + shift - BIAS];
      }
      return size == 0 ? endOfData() : new Expansion(positions, found);
    }
  }
}
