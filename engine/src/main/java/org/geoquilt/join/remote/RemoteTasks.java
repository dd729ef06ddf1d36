package org.geoquilt.join.remote;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.plan.RemoteProbe;

/** The remote probes of one operator that have been sent and whose responses are still open. */
public final class RemoteTasks implements AutoCloseable {
  private final TaskContext context;
  private final List<BatchSource> open = new ArrayList<>();

  public RemoteTasks(TaskContext context) {
    this.context = context;
  }

  /** The ranges, divided so that one worker can answer for each. */
  List<KeyRanges> divide(KeyRanges ranges) {
    return context.divide(ranges);
  }

  DerivedDataCache cache() {
    return context.memory().cache();
  }

  void wantInRim(long table, Supplier<KeyRanges> keys) {
    context.wantInRim(table, keys);
  }

  BatchSource send(KeyRanges ranges, RemoteProbe request) {
    open.add(context.delegate(ranges, request));
    return open.getLast();
  }

  void finished(BatchSource response) {
    response.close();
    open.remove(response);
  }

  /** Cancels those that have not been read to their end. */
  @Override
  public void close() {
    open.forEach(BatchSource::close);
    open.clear();
  }
}
