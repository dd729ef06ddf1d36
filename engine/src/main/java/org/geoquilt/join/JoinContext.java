package org.geoquilt.join;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredTable;

/** What the scans and joins of one pipeline share: their task, and its view of each table. */
public final class JoinContext {
  public final TaskContext context;
  public final Function<Plan, BatchSource> opener;

  private final Map<Long, StoredTable> tables = new HashMap<>();

  public JoinContext(TaskContext context, Function<Plan, BatchSource> opener) {
    this.context = context;
    this.opener = opener;
  }

  public StoredTable table(long id) {
    return tables.computeIfAbsent(id, _ -> new StoredTable(id, context));
  }

  public List<SegmentScan> segmentScans(Scan scan) {
    return SegmentScan.all(scan, table(scan.table()), context);
  }
}
