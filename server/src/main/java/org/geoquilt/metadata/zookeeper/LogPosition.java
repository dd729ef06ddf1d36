package org.geoquilt.metadata.zookeeper;

import java.util.Comparator;

/**
 * How far one server's copy of the metadata store reaches, ordered as ZooKeeper's election orders
 * it.
 */
public record LogPosition(long epoch, long transaction) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::epoch).thenComparingLong(LogPosition::transaction);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
