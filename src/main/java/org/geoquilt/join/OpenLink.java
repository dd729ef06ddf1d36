package org.geoquilt.join;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.Vector;
import org.geoquilt.expression.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.operator.PairJoin;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Link;
import org.geoquilt.plan.Partner;
import org.geoquilt.plan.Plan;
import org.geoquilt.storage.Segment;

/** A {@link Link} at work in one task. */
final class OpenLink implements AutoCloseable {
  final Link plan;
  final PairCheck test;
  final TaskContext context;

  /** Null if the partner is computed. */
  final Partner.Stored stored;

  private final JoinTask task;
  private final Probing probing;
  private final PairJoin join;

  private final List<BatchSource> delegated = new ArrayList<>();
  private final Map<Segment, List<JoinIndex.Lookup>> joinIndexes = new HashMap<>();
  private final PairList scratch = new PairList();
  private OpenPartner partner;

  OpenLink(Link plan, JoinTask task) {
    this.plan = plan;
    this.task = task;
    context = task.context;
    test = new PairCheck(plan.predicate());
    probing = new Probing(this);
    join = new PairJoin(plan.kind(), plan.partner().types(), plan.residual(), context::checkpoint);
    stored = plan.partner() instanceof Partner.Stored table ? table : null;
  }

  OpenPartner partner() {
    partner = partner == null ? new OpenPartner(plan, task) : partner;
    return partner;
  }

  /** An empty list, to be drained before anything else is done with this link. */
  PairList scratch() {
    return scratch;
  }

  List<PartnerLayer> partners() {
    return partner().layers;
  }

  /** Whether a probe's first partner decides its fate. */
  boolean wantsOnePartner() {
    return !plan.kind().outputsRight() && plan.residual().equals(Expr.TRUE);
  }

  /** Whether a stored point in the task's ranges has all its possible partners at its own key. */
  boolean isLocalForPoints(Segment points) {
    if (stored != null) {
      return plan.findsStoredPartnersAtPoints();
    }
    return plan.probe().distance() == null
        && Widening.isFaithful(plan.predicate().reach(), SegmentIndex.of(points).runs.bounds());
  }

  /** The joined rows. Closing them closes the input, but not this link. */
  BatchSource follow(BatchSource rows) {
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
    return new Coalescing(
        rows,
        new int[] {0, probe},
        batch -> {
          StoredColumn probes = StoredColumn.tiledBehind(batch.column(probe));
          return probes == null
              || !probes.segment.onlyPoints()
              || !isLocalForPoints(probes.segment);
        });
  }

  BatchLayer index(Vector geometry, Vector distance) {
    GeometrySummary partners = stored == null ? GeometrySummary.NONE : stored.geometry();
    return new BatchLayer(
        geometry, distance, new Widening(plan.predicate().reach(), partners), stored != null);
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
                .map(
                    shapes ->
                        SegmentIndex.of(segment)
                            .joinIndex(segment, shapes, where)
                            .use(probes, shapes, context))
                .toList());
  }

  /** The same for stored points; null if contact with those layers does not settle the link. */
  List<JoinIndex.Lookup> pointIndexes(StoredColumn points) {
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

  SridCheck srids() {
    return partner().srids;
  }

  BatchSource delegate(KeyRanges ranges, Plan question) {
    delegated.add(context.delegate(ranges, question));
    return delegated.getLast();
  }

  void finished(BatchSource answer) {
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
