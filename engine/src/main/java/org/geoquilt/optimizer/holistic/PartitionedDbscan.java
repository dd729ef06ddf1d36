package org.geoquilt.optimizer.holistic;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.algorithm.PointDbscan;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowCall;

/**
 * DBSCAN of points cell by cell, after MR-DBSCAN (He and others, 2011). Each cell of a grid gets
 * its own points and a halo of twice the distance, so it knows which of its points and of their
 * neighbours are core. It gives each local cluster a <em>label</em>. A core point that is in
 * several cells links their labels, and a union-find over the links numbers the clusters.
 *
 * <p>The cells are clustered twice: once for the links, and once for the rows. Only a row for each
 * label and each link comes to one place.
 */
final class PartitionedDbscan {
  /** The halo then adds an eighth to a cell's points. */
  private static final double DISTANCES_PER_CELL = 64;

  /** Twice the distance, and more than its rounding. */
  private static final double HALO = 2.000001;

  private final Window window;
  private final Rows cells;
  private final int x;
  private final int y;
  private final int cell;
  private final int shared;
  private final int label;
  private final int role;

  private PartitionedDbscan(Window window, double distance) {
    this.window = window;
    List<Integer> arguments = window.calls().getFirst().function().arguments();
    cells = new Rows(window.input());
    x = cells.add("st_x", cells.at(arguments.getFirst()));
    y = cells.add("st_y", cells.at(arguments.getFirst()));
    int around =
        cells.add(
            "cells_around",
            cells.at(x),
            cells.at(y),
            real(HALO * distance),
            real(DISTANCES_PER_CELL * distance));
    shared =
        cells.add(">", Expressions.call("cardinality", cells.at(around)), PlanBuilder.bigint(1));
    cell = cells.unnest(around);
    int both =
        cells.add(
            PlanBuilder.call(
                WindowCall.CLUSTER_IN_CELL,
                Type.BIGINT,
                x,
                y,
                arguments.get(1),
                arguments.get(2),
                cell),
            PlanBuilder.concat(window.partition(), List.of(cell)),
            window.order(),
            window.tieBreaks());
    label = cells.add("/", cells.at(both), PlanBuilder.bigint(WindowCall.ROLES));
    role = cells.add("%", cells.at(both), PlanBuilder.bigint(WindowCall.ROLES));
  }

  /** The window must have one call, of ST_ClusterDBSCAN, over points. */
  static Plan rewrite(Window window) {
    List<Integer> arguments = window.calls().getFirst().function().arguments();
    return PlanBuilder.constantAt(window.input(), arguments.get(1)) instanceof Double distance
            && distance > 0x1p-400
            && distance < 0x1p400
            && PlanBuilder.constantAt(window.input(), arguments.get(2)) instanceof Long
        ? new PartitionedDbscan(window, distance).plan()
        : window;
  }

  private Plan plan() {
    Rows rows = new Rows(cells.plan());
    rows.filter(rows.isFirst(cell));
    int number =
        rows.join(JoinKind.LEFT, PlanBuilder.concat(window.partition(), List.of(label)), numbers());
    return rows.select(
        PlanBuilder.concat(
            PlanBuilder.positions(0, PlanBuilder.width(window.input())), List.of(number)));
  }

  /** The partition, a label, and its cluster's number. */
  private Plan numbers() {
    List<Integer> partition = window.partition();
    Rows cores = new Rows(cells.plan());
    int seed = cores.add("=", cores.at(role), PlanBuilder.bigint(PointDbscan.Role.SEED.ordinal()));
    Expr isCore =
        Expressions.call(
            ">", cores.at(role), PlanBuilder.bigint(PointDbscan.Role.BORDER.ordinal()));
    cores.filter(
        Expressions.call("or", cores.at(seed), Expressions.call("and", isCore, cores.at(shared))));
    int other =
        cores.add(
            cores.call("min", label, -1),
            PlanBuilder.concat(partition, List.of(x, y)),
            List.of(),
            List.of());
    Rows links =
        cores.groupBy(
            PlanBuilder.concat(partition, List.of(label, other)),
            List.of(cores.call("min", x, seed), cores.call("min", y, seed)));

    // A label has one seed, and so one row with a place. Those come first, and by their places.
    int first = partition.size();
    // With a key they can meet on a worker, whose numbers then need not be broadcast.
    int key = links.add(PlanBuilder.bigint(0));
    int number =
        links.add(
            PlanBuilder.call(WindowCall.CLUSTER_NUMBER, Type.INTEGER, first, first + 1),
            PlanBuilder.concat(PlanBuilder.positions(0, first), List.of(key)),
            SortKey.ascending(List.of(first + 2, first + 3)),
            SortKey.ascending(List.of(first, first + 1)));
    links.filter(Expressions.call("is_not_null", links.at(first + 2)));
    return links.select(PlanBuilder.concat(PlanBuilder.positions(0, first + 1), List.of(number)));
  }

  private static Expr real(double value) {
    return new Expr.Constant(value, Type.DOUBLE);
  }
}
