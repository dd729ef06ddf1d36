package org.geoquilt.catalog;

/** Numbers that follow each other in a sequence. There is at least one. */
public record NumberRun(long first, long increment, long count) {
  /** The product may overflow, but the sum wraps back to the right number. */
  public long get(long index) {
    return first + index * increment;
  }

  public long last() {
    return get(count - 1);
  }

  public long least() {
    return Math.min(first, last());
  }

  public long greatest() {
    return Math.max(first, last());
  }
}
