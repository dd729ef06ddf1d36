package org.geoquilt.cluster.write.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Values;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** The queries that tell whether some rows, whose ids the gateway has, are still there. */
public final class RowSearch {
  private static final int IDS_PER_QUERY = 1 << 16;

  private RowSearch() {}

  /** Each row is given as its id and then, if the table has one, its tiled geometry. */
  public static boolean findsAll(
      Table table, List<Batch> rows, Snapshot snapshot, LoadQueries queries) {
    long[] ids = rowIds(rows);
    Plan found = matching(idsAround(table, rows), ids);
    return valueOf(counting(found), table, snapshot, queries) == ids.length;
  }

  /** Returns how many rows a scan of the table finds, whatever the catalog's count is. */
  public static long count(Table table, Snapshot snapshot, LoadQueries queries) {
    return valueOf(counting(allRows(table)), table, snapshot, queries);
  }

  /** Returns how many more rows a scan finds in one state of a table than in another. */
  public static long countLost(Table before, Table after, Snapshot snapshot, LoadQueries queries) {
    Table other = after.withId(PastSnapshot.idOfState(after.id(), 1));
    Plan both =
        new Join(JoinKind.INNER, counting(allRows(before)), counting(allRows(other)), Expr.TRUE);
    List<Expr> counts = PlanBuilder.columns(both);
    Plan lost = new Project(both, List.of(Expressions.call("-", counts.get(0), counts.get(1))));
    return valueOf(
        new Aggregate(lost, List.of(), List.of(PlanBuilder.call("min", Type.BIGINT, 0))),
        before,
        PastSnapshot.addUnnamed(snapshot.withTable(before), List.of(other)),
        queries);
  }

  private static Plan allRows(Table table) {
    return new Scan(table.id(), table.name(), List.of(), List.of(), Expr.TRUE);
  }

  private static Plan counting(Plan rows) {
    return new Aggregate(rows, List.of(), List.of(PlanBuilder.call("count", Type.BIGINT)));
  }

  private static long valueOf(Plan total, Table table, Snapshot snapshot, LoadQueries queries) {
    return (Long) queries.firstRows(total, snapshot, purpose(table)).orElseThrow().column(0).get(0);
  }

  /** Returns those of the ids whose rows the table has. */
  public static long[] liveAmong(long[] ids, Table table, Snapshot snapshot, LoadQueries queries) {
    List<Batch> found = new ArrayList<>();
    for (int from = 0; from < ids.length; from += IDS_PER_QUERY) {
      long[] some = Arrays.copyOfRange(ids, from, Math.min(ids.length, from + IDS_PER_QUERY));
      queries.run(matching(allIds(table), some), snapshot, purpose(table), found::add);
    }
    return rowIds(found);
  }

  /** Returns the row ids in the first column of these batches, where tombstones have them. */
  public static long[] rowIds(List<Batch> rows) {
    return rows.stream()
        .flatMapToLong(batch -> Arrays.stream(((LongVector) batch.column(0).flat()).values()))
        .toArray();
  }

  private static String purpose(Table table) {
    return "search for conflicts in " + table.name();
  }

  private static Plan matching(Plan stored, long[] ids) {
    List<Type> types = List.of(Type.BIGINT);
    Expr id = PlanBuilder.lastColumn(stored);
    LongSummaryStatistics span = Arrays.stream(ids).summaryStatistics();
    Plan near =
        PlanBuilder.filter(
            stored,
            List.of(
                Expressions.call(">=", id, PlanBuilder.bigint(span.getMin())),
                Expressions.call("<=", id, PlanBuilder.bigint(span.getMax()))));
    Batch wanted =
        Batch.ofRows(types, Arrays.stream(ids).mapToObj(each -> new Object[] {each}).toList());
    return new Join(
        JoinKind.SEMI,
        near,
        new Values(types, wanted),
        Expressions.call("=", id, PlanBuilder.columns(types, 1).getFirst()));
  }

  private static Plan allIds(Table table) {
    return new Scan(
        table.id(), table.name(), List.of(Scan.ROW_ID), List.of(Type.BIGINT), Expr.TRUE);
  }

  /** Returns a plan for the ids of some rows that include these. It reads only their tiles. */
  private static Plan idsAround(Table table, List<Batch> rows) {
    int tiled = Column.tiledAmong(table.columns());
    boolean planar = tiled >= 0 && table.columns().get(tiled).type() == Type.GEOMETRY;
    Optional<Geometry> box = planar ? boxAround(rows) : Optional.empty();
    if (box.isEmpty()) {
      return allIds(table);
    }
    Plan scan =
        new Scan(
            table.id(),
            table.name(),
            List.of(Scan.ROW_ID, tiled),
            List.of(Type.BIGINT, Type.GEOMETRY),
            Expr.TRUE);
    Expr inBox =
        Expressions.call(
            "&&", PlanBuilder.lastColumn(scan), new Expr.Constant(box.get(), Type.GEOMETRY));
    return new Project(
        PlanBuilder.filter(scan, inBox), List.of(PlanBuilder.columns(scan).getFirst()));
  }

  /** Returns nothing if any row has no place. */
  private static Optional<Geometry> boxAround(List<Batch> rows) {
    Envelope box = new Envelope();
    for (Batch batch : rows) {
      for (int row = 0; row < batch.size(); row++) {
        if (!(batch.column(1).get(row) instanceof Geometry shape) || shape.isEmpty()) {
          return Optional.empty();
        }
        box.expandToInclude(shape.getEnvelopeInternal());
      }
    }
    return Optional.of(Geometries.factory(0).toGeometry(box));
  }
}
