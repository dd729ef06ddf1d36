package org.geoquilt.join;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.join.probe.LookupSource;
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

  private final Map<Long, StoredTable> tables;
  private final Map<Long, StoredTable> tablesWithRims;

  /** The unrestricted scans so far. A task with rollups asks for the same ones several times. */
  private final IdentityHashMap<Scan, Map<StoredTable, List<SegmentScan>>> opened =
      new IdentityHashMap<>(4);

  /** The first is null unless this reads only some rows of that very scan. */
  private final Scan restricted;

  private final UnaryOperator<SegmentScan> restriction;
  private final JoinContext wider;

  /** Unless they are null, an edge and its open side, which whoever has shared it closes. */
  private JoinEdge sharedEdge;

  private LookupSource shared;

  public JoinContext(TaskContext context, Function<Plan, BatchSource> opener) {
    this.context = context;
    this.opener = opener;
    tables = new HashMap<>();
    tablesWithRims = new HashMap<>();
    restricted = null;
    restriction = null;
    wider = null;
  }

  private JoinContext(JoinContext wider, Scan restricted, UnaryOperator<SegmentScan> restriction) {
    context = wider.context;
    opener = wider.opener;
    tables = wider.tables;
    tablesWithRims = wider.tablesWithRims;
    this.restricted = restricted;
    this.restriction = restriction;
    this.wider = wider;
    sharedEdge = wider.sharedEdge;
    shared = wider.shared;
  }

  /**
   * Returns a context in which this very object of a plan reads other rows. Remote probes know
   * nothing of that.
   *
   * @param restriction gives the scan that takes the place of one, or null to leave its segment out
   */
  public JoinContext restricting(Scan scan, UnaryOperator<SegmentScan> restriction) {
    return new JoinContext(this, scan, restriction);
  }

  /** Returns a context that does not open an inner join's side again. It must not be restricted. */
  public JoinContext sharing(JoinEdge edge, LookupSource opened) {
    JoinContext sharing = restricting(null, null);
    sharing.sharedEdge = edge;
    sharing.shared = opened;
    return sharing;
  }

  /** Returns null unless the edge searches that very side in the same way. */
  @SuppressWarnings("ReferenceEquality") // Equal sides may be restricted differently.
  LookupSource sharedSource(JoinEdge edge) {
    return shared != null
            && edge.side() == sharedEdge.side()
            && edge.kind() == sharedEdge.kind()
            && edge.strategy() == sharedEdge.strategy()
            && edge.predicate().equals(sharedEdge.predicate())
        ? shared
        : null;
  }

  public boolean isRestricted() {
    return wider != null;
  }

  /** Whether this very object of a plan reads other rows than an equal one would. */
  @SuppressWarnings("ReferenceEquality") // A restriction goes by identity.
  public boolean restricts(Scan scan) {
    return wider != null && (scan == restricted || wider.restricts(scan));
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
    return segmentScans(scan, table(scan.table()));
  }

  /** Returns the scans of an edge's indexed side. */
  public List<SegmentScan> segmentScans(JoinEdge edge) {
    return segmentScans(((JoinSide.IndexedSide) edge.side()).scan(), tableOf(edge));
  }

  @SuppressWarnings("ReferenceEquality") // A table that is joined to itself has two equal scans.
  List<SegmentScan> segmentScans(Scan scan, StoredTable table) {
    if (wider == null) {
      return opened
          .computeIfAbsent(scan, _ -> new HashMap<>(2))
          .computeIfAbsent(table, _ -> List.copyOf(SegmentScan.all(scan, table, context)));
    }
    List<SegmentScan> scans = wider.segmentScans(scan, table);
    return scan == restricted
        ? scans.stream().map(restriction).filter(Objects::nonNull).toList()
        : scans;
  }
}
