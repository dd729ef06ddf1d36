package org.geoquilt.join;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.Refinement;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.join.remote.ProbeCoalescer;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.JoinOutput;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/** A {@link JoinEdge} at work in one task. */
public final class SpatialJoinOperator implements AutoCloseable {
  public final JoinEdge plan;
  public final Refinement test;
  public final TaskContext context;

  /** Null if the partner is computed. */
  public final JoinSide.IndexedSide stored;

  private final JoinContext task;
  private final ProbeDispatcher probing;
  private final JoinOutput join;

  private final List<BatchSource> delegated = new ArrayList<>();
  private final Map<Segment, List<JoinIndex.Lookup>> joinIndexes = new HashMap<>();
  private final PairList scratch = new PairList();
  private LookupSourceFactory partner;

  public SpatialJoinOperator(JoinEdge plan, JoinContext task) {
    this.plan = plan;
    this.task = task;
    context = task.context;
    test = new Refinement(plan.predicate());
    probing = new ProbeDispatcher(this);
    join = new JoinOutput(plan.kind(), plan.side().types(), plan.residual(), context::checkpoint);
    stored = plan.side() instanceof JoinSide.IndexedSide table ? table : null;
  }

  public LookupSourceFactory partner() {
    partner = partner == null ? new LookupSourceFactory(plan, task) : partner;
    return partner;
  }

  /** An empty list, to be drained before anything else is done with this link. */
  public PairList scratch() {
    return scratch;
  }

  public List<SideIndex> partners() {
    return partner().layers;
  }

  /** Whether a probe's first partner decides its fate. */
  public boolean wantsOnePartner() {
    return !plan.kind().outputsRight() && plan.residual().equals(Expr.TRUE);
  }

  /** Whether a stored point in the task's ranges has all its possible partners at its own key. */
  public boolean isLocalForPoints(Segment points) {
    if (stored != null) {
      return plan.findsIndexedMatchesAtPoints();
    }
    return plan.probe().distance() == null
        && EnvelopeExpansion.isFaithful(
            plan.predicate().reach(), SegmentIndex.of(points).runs.bounds());
  }

  /** The joined rows. Closing them closes the input, but not this link. */
  public BatchSource follow(BatchSource rows) {
    BatchSource input = stored == null ? rows : coalesced(rows);
    return new BatchSource() {
      private BatchSource joined = BatchSource.of(List.of());

      @Override
      public Batch next() {
        Batch output = joined.next();
        while (output == null) {
          Batch batch = input.next();
          if (batch == null) {
            return null;
          }
          if (batch.size() > 0) {
            joined = join.join(batch, probing.pairs(batch));
            output = joined.next();
          }
        }
        return output;
      }

      @Override
      public void close() {
        input.close();
      }
    };
  }

  /** The first column stays stored too, since a branch knows its rows by it. */
  private BatchSource coalesced(BatchSource rows) {
    int probe = plan.probe().geometry() instanceof Expr.Input input ? input.index() : 0;
    return new ProbeCoalescer(
        rows,
        new int[] {0, probe},
        batch -> {
          StoredColumn probes = StoredColumn.tiledBehind(batch.column(probe));
          return probes == null
              || !probes.segment.onlyPoints()
              || !isLocalForPoints(probes.segment);
        });
  }

  public BatchIndex index(Vector geometry, Vector distance) {
    GeometrySummary partners = stored == null ? GeometrySummary.NONE : stored.geometry();
    return new BatchIndex(
        geometry,
        distance,
        new EnvelopeExpansion(plan.predicate().reach(), partners),
        stored != null);
  }

  /** The keys at which this node has all of a stored partner. */
  KeyRanges held() {
    return task.table(stored.scan().table()).view.held();
  }

  /** For each layer of a stored partner, its index with a segment of probes. */
  List<JoinIndex.Lookup> joinIndexes(StoredColumn probes, Where where) {
    return joinIndexes.computeIfAbsent(
        probes.segment,
        segment ->
            partners().stream()
                .map(layer -> layer.piece().segment)
                .map(shapes -> JoinIndex.of(segment, shapes, where).use(probes, shapes, context))
                .toList());
  }

  /** The same for stored points; null if contact with those layers does not settle the link. */
  public List<JoinIndex.Lookup> pointIndexes(StoredColumn points) {
    Where where = test.wherePointMustBeInArea(true);
    return where != null && points.segment.onlyPoints() && canUseIndex(points)
        ? joinIndexes(points, where)
        : null;
  }

  boolean canUseIndex(StoredColumn probes) {
    return stored != null
        && !stored.geometry().hasPoints()
        && srids().accepts(probes.segment.srids());
  }

  public SridCheck srids() {
    return partner().srids;
  }

  public BatchSource delegate(KeyRanges ranges, Plan question) {
    delegated.add(context.delegate(ranges, question));
    return delegated.getLast();
  }

  public void finished(BatchSource answer) {
    answer.close();
    delegated.remove(answer);
  }

  @Override
  public void close() {
    delegated.forEach(BatchSource::close);
    delegated.clear();
    if (partner != null) {
      partner.close();
    }
  }
}
