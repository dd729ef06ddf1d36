package org.geoquilt.cluster.gateway;

import java.util.List;
import java.util.Map;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;

/**
 * A query's rows. Nothing runs before the first {@link #next}, and closing it early stops its
 * tasks. One thread reads and closes it; any thread may cancel it.
 */
public interface Query extends BatchSource {
  /** Stops the tasks, and makes the current or the next call of {@link #next} throw the reason. */
  void cancel(SqlException reason);

  /** Ends it as finished, as a LIMIT would, because its reader has all the rows that it wants. */
  void finishEarly();

  /** Before the first {@link #next}: has {@link #explain} show what each stage uses. */
  void profile();

  /** The lines of EXPLAIN, for the plan as it is run. */
  List<String> explain(Disclosure shown);

  /** Whether it will compare all pairs of two large tables, judging by all their stored rows. */
  boolean comparesAllPairs();

  QueryStatus status();

  /** The CPU time that each worker has reported so far, by name. */
  Map<String, Long> workerCpuNanos();

  /** For its reader: an estimate of the functions' results that it holds at the gateway. */
  long unbudgetedBytes();
}
