package org.geoquilt.join.remote;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.RemoteProbe;
import org.geoquilt.scan.NamedGiants;
import org.geoquilt.scan.StoredTable;

/** The remote probes of one operator that have been sent and whose responses are still open. */
public final class RemoteTasks implements AutoCloseable {
  private final LongFunction<StoredTable> tables;
  private final TaskContext context;
  private final List<BatchSource> open = new ArrayList<>();

  /** The tables go by id. */
  public RemoteTasks(TaskContext context, LongFunction<StoredTable> tables) {
    this.tables = tables;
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

  /** Returns the side's columns of a response. */
  Batch sideColumns(JoinEdge edge, Batch response) {
    List<Vector> all = response.columns();
    Batch rows = new Batch(response.size(), all.subList(RemoteProbe.SIDE_COLUMNS, all.size()));
    Vector names = response.column(RemoteProbe.GIANT);
    if (IntStream.range(0, names.size()).allMatch(names::isNull)) {
      return rows;
    }
    JoinSide.IndexedSide side = (JoinSide.IndexedSide) edge.side();
    StoredTable table = tables.apply(side.scan().table());
    Vector shapes = rows.column(side.geometryOutput());
    return side.withGeometry(
        rows, new NamedGiants(table, side.scan().columns().getFirst(), shapes, names));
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
