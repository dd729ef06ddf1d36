package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Plan;

/**
 * Round-robin assignment: where the partitions of a query's exchanges are worked on. They are dealt
 * out in turn to the workers that wrote shuffle files, and so are known to be up. Each such worker
 * lends them one of its keys, by which the work moves to another replica if it fails.
 */
record PartitionAssignment(Map<String, Long> keyOfWorker) {
  static PartitionAssignment among(List<Exchange.OutputLocation> locations) {
    Map<String, Long> keys = new LinkedHashMap<>();
    for (Exchange.OutputLocation location : locations) {
      if (keys.size() < Exchange.PARTITIONS) {
        keys.putIfAbsent(location.worker(), location.ranges().firstKey(0));
      }
    }
    return new PartitionAssignment(keys);
  }

  boolean isEmpty() {
    return keyOfWorker.isEmpty();
  }

  /** None if there are no workers, as for a source that is known to have no rows. */
  List<Long> keyOfEachPartition() {
    List<Long> keys = List.copyOf(keyOfWorker.values());
    return IntStream.range(0, isEmpty() ? 0 : Exchange.PARTITIONS)
        .mapToObj(partition -> keys.get(partition % keys.size()))
        .toList();
  }

  /** Starts a task at every home at once, and returns their rows one task after another. */
  BatchSource run(Plan task, TaskContext context) {
    List<BatchSource> started = new ArrayList<>();
    keyOfWorker.forEach(
        (worker, key) -> started.add(context.delegate(KeyRanges.of(key, key + 1), task, worker)));
    Iterator<BatchSource> unread = started.iterator();
    return new ConcatenatedSource() {
      @Override
      protected BatchSource nextPhase() {
        return unread.hasNext() ? unread.next() : null;
      }

      @Override
      protected void release() {
        started.forEach(BatchSource::close);
      }
    };
  }
}
