package org.geoquilt.join;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredTable;
import org.geoquilt.storage.TableSegments;

/** What the scans and joins of one pipeline share: their task, and its view of each table. */
public final class JoinContext {
  public final TaskContext context;
  public final Function<Plan, BatchSource> opener;

  private final Map<Long, StoredTable> tables = new HashMap<>();
  private final Map<Long, StoredTable> tablesWithRims = new HashMap<>();

  public JoinContext(TaskContext context, Function<Plan, BatchSource> opener) {
    this.context = context;
    this.opener = opener;
  }

  public StoredTable table(long id) {
    return tables.computeIfAbsent(id, _ -> new StoredTable(id, context));
  }

  /** Returns the table with the worker's rims, so that a shape on the border needs no neighbour. */
  StoredTable tableWithRims(long id) {
    return tablesWithRims.computeIfAbsent(
        id,
        _ -> {
          TableSegments wider = context.tableWithRims(id);
          return wider.held().equals(context.table(id).held())
              ? table(id)
              : new StoredTable(id, wider, context);
        });
  }

  /** Returns the table of an edge's indexed side, as the edge sees it. */
  public StoredTable tableOf(JoinEdge edge) {
    long id = ((JoinSide.IndexedSide) edge.side()).scan().table();
    return edge.readsRims() ? tableWithRims(id) : table(id);
  }

  public List<SegmentScan> segmentScans(Scan scan) {
    return SegmentScan.all(scan, table(scan.table()), context);
  }
}
