package org.geoquilt.join;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.expression.Evaluator;
import org.geoquilt.expression.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.memory.Reservation;
import org.geoquilt.plan.Link;
import org.geoquilt.plan.Partner;
import org.geoquilt.plan.SpatialPredicate.Reach;

/** All that one task holds of a link's partner. */
final class OpenPartner implements AutoCloseable {
  final List<PartnerLayer> layers = new ArrayList<>();
  final SridCheck srids;

  /** Holds the reach of every row, here or elsewhere. */
  final Box extent;

  private final JoinTask task;
  private final List<OpenLink> links = new ArrayList<>();

  OpenPartner(Link link, JoinTask task) {
    this.task = task;
    Reach reach = link.predicate().reach();
    switch (link.partner()) {
      case Partner.Computed computed -> {
        BatchLayer layer = open(computed, reach);
        srids = new SridCheck(reach, layer.srids());
        extent = layer.extent();
      }
      case Partner.Stored stored -> {
        open(stored, reach);
        srids = new SridCheck(reach, stored.geometry().srids());
        extent = stored.geometry().extent();
      }
    }
  }

  private BatchLayer open(Partner.Computed computed, Reach reach) {
    Reservation memory = reserve();
    try {
      ComputedPartner partner =
          new ComputedPartner(computed, reach, task.opener.apply(computed.rows()), memory);
      layers.add(partner);
      return partner.layer();
    } catch (RuntimeException failure) {
      memory.close();
      throw failure;
    }
  }

  private void open(Partner.Stored stored, Reach reach) {
    stored.links().forEach(link -> links.add(new OpenLink(link, task)));
    Projection outputs = new Projection(stored.outputs());
    for (PieceScan piece : task.pieces(stored.scan())) {
      SegmentLayer layer = new SegmentLayer(piece, reach);
      layers.add(
          links.isEmpty()
              ? new LeafPartner(layer, outputs)
              : new BranchPartner(
                  layer,
                  new ListedRows(piece, stored.listed(), rows -> follow(rows, stored.filter())),
                  outputs,
                  stored.types(),
                  reserve()));
    }
  }

  private Reservation reserve() {
    return task.context.memory().reserve("a spatial join");
  }

  private BatchSource follow(BatchSource rows, Expr filter) {
    BatchSource joined = rows;
    for (OpenLink link : links) {
      joined = link.follow(joined);
    }
    BatchSource unfiltered = joined;
    Evaluator condition = Evaluator.compile(filter);
    return filter.equals(Expr.TRUE)
        ? unfiltered
        : () -> {
          Batch batch = unfiltered.next();
          return batch == null ? null : batch.take(condition.select(batch));
        };
  }

  @Override
  public void close() {
    links.forEach(OpenLink::close);
    layers.forEach(PartnerLayer::close);
  }
}
