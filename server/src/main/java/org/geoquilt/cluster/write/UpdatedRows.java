package org.geoquilt.cluster.write;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.geoquilt.cluster.lock.LockClaim;
import org.geoquilt.cluster.lock.RowSuccessors;

/** Which new rows of a load take the place of which old ones, for those who wait for the old. */
final class UpdatedRows {
  private static final long UNKNOWN = -1;

  /** One batch of updated rows, whose new ids are consecutive. */
  private static final class Run {
    final long table;
    final long[] oldIds;
    long firstNewId = UNKNOWN;

    Run(long table, long[] oldIds) {
      this.table = table;
      this.oldIds = oldIds;
    }
  }

  private final List<Run> runs = new ArrayList<>();
  private long size;

  /** Returns what must be told the first of the rows' new ids, whenever they are given some. */
  LongConsumer add(long table, long[] oldIds) {
    if (size + oldIds.length > LockClaim.MAX_ITEMS) {
      addUnknown(table);
      return _ -> {};
    }
    Run run = new Run(table, oldIds);
    runs.add(run);
    size += oldIds.length;
    return first -> run.firstNewId = first;
  }

  void addUnknown(long table) {
    if (runs.isEmpty() || runs.getLast().table != table || runs.getLast().oldIds.length > 0) {
      runs.add(new Run(table, new long[0]));
    }
  }

  Map<Long, RowSuccessors> byTable() {
    return runs.stream()
        .collect(
            groupingBy(run -> run.table, collectingAndThen(toList(), UpdatedRows::successors)));
  }

  private static RowSuccessors successors(List<Run> runs) {
    if (runs.stream().anyMatch(run -> run.firstNewId == UNKNOWN)) {
      return RowSuccessors.UNKNOWN;
    }
    return new RowSuccessors(
        runs.stream().flatMapToLong(run -> Arrays.stream(run.oldIds)).toArray(),
        runs.stream()
            .flatMapToLong(
                run -> LongStream.range(run.firstNewId, run.firstNewId + run.oldIds.length))
            .toArray(),
        true);
  }

  /** Returns what forgets the rows that are added from now on. */
  Runnable savepoint() {
    int length = runs.size();
    long sizeThen = size;
    return () -> {
      runs.subList(length, runs.size()).clear();
      size = sizeThen;
    };
  }
}
