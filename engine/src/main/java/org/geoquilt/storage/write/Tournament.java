package org.geoquilt.storage.write;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;

/**
 * A tree of losers: finds which of some sources has the least key. Where sources take turns at
 * random, a heap would mispredict half of its branches, so the matches here have none but for ties.
 */
final class Tournament {
  /** The key of a source that has ended. No other key is so great, and none is negative. */
  static final long ENDED = Long.MAX_VALUE;

  private final long[] keys;
  private final IntBinaryOperator tieBreak;

  /** The winner, and then for each inner node the source that has lost there. */
  private final int[] losers;

  /** The function compares two sources that have equal keys. */
  Tournament(long[] firstKeys, IntBinaryOperator tieBreak) {
    int leaves = Math.max(1, firstKeys.length);
    keys = Arrays.copyOf(firstKeys, leaves);
    Arrays.fill(keys, firstKeys.length, leaves, ENDED);
    this.tieBreak = tieBreak;
    losers = new int[leaves];
    losers[0] = play(1);
  }

  /** Returns the winner under a node. The leaves are numbered on from the inner nodes. */
  private int play(int node) {
    if (node >= keys.length) {
      return node - keys.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean leftWins = keys[left] == keys[right] ? winsTie(left, right) : keys[left] < keys[right];
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  private boolean winsTie(int source, int other) {
    return keys[source] == ENDED || tieBreak.applyAsInt(source, other) < 0;
  }

  boolean isEmpty() {
    return keys[losers[0]] == ENDED;
  }

  int first() {
    return losers[0];
  }

  /** Returns the least key of all the other sources. */
  long secondKey() {
    long least = ENDED;
    for (int node = (losers[0] + keys.length) >>> 1; node > 0; node >>>= 1) {
      least = Math.min(least, keys[losers[node]]);
    }
    return least;
  }

  /** Gives the first source its next key. */
  void replaceFirst(long next) {
    int winner = losers[0];
    long key = next;
    keys[winner] = key;
    for (int node = (winner + keys.length) >>> 1; node > 0; node >>>= 1) {
      int rival = losers[node];
      long lead = keys[rival] - key;
      // All its bits are set if the rival wins, and none otherwise.
      long swap = lead == 0 && winsTie(rival, winner) ? -1 : lead >> (Long.SIZE - 1);
      int both = (rival ^ winner) & (int) swap;
      losers[node] = rival ^ both;
      winner ^= both;
      key += lead & swap;
    }
    losers[0] = winner;
  }
}
