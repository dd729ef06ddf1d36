package org.geoquilt.cluster.write.quorum;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.cluster.replication.SegmentProtocol;

/** Tells from their answers to probes which workers are copying rows from peers. Thread-safe. */
final class FetchProgress {
  private final Map<String, Long> fetchedBytes = new ConcurrentHashMap<>();
  private final Set<String> fetching = ConcurrentHashMap.newKeySet();

  void note(String worker, SegmentProtocol.Held answer) {
    Long before = fetchedBytes.put(worker, answer.fetchedBytes());
    if (before != null && before < answer.fetchedBytes()) {
      fetching.add(worker);
    }
  }

  /** See {@link Transport#hasFetched}. */
  boolean hasFetched(String worker) {
    return fetching.remove(worker);
  }
}
