package org.geoquilt.cluster.write.load;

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

  /** One batch of updated rows. Their new ids are null while they are unknown. */
  private static final class Run {
    final long table;
    final long[] oldIds;
    long[] newIds;

    Run(long table, long[] oldIds) {
      this.table = table;
      this.oldIds = oldIds;
    }
  }

  private final List<Run> runs = new ArrayList<>();
  private long size;

  /** Returns what must be told the first of the rows' new ids, whenever they are given some. */
  LongConsumer add(long table, long[] oldIds) {
    Run run = addRun(table, oldIds);
    return first -> run.newIds = LongStream.range(first, first + oldIds.length).toArray();
  }

  void add(long table, RowSuccessors rows) {
    if (rows.known()) {
      addRun(table, rows.oldIds()).newIds = rows.newIds();
    } else {
      addUnknown(table);
    }
  }

  private Run addRun(long table, long[] oldIds) {
    Run run = new Run(table, oldIds);
    if (size + oldIds.length > LockClaim.MAX_ITEMS) {
      addUnknown(table);
    } else {
      runs.add(run);
      size += oldIds.length;
    }
    return run;
  }

  private void addUnknown(long table) {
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
    if (runs.stream().anyMatch(run -> run.newIds == null)) {
      return RowSuccessors.UNKNOWN;
    }
    return new RowSuccessors(
        runs.stream().flatMapToLong(run -> Arrays.stream(run.oldIds)).toArray(),
        runs.stream().flatMapToLong(run -> Arrays.stream(run.newIds)).toArray(),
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
