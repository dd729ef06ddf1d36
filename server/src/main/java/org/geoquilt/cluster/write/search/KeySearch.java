package org.geoquilt.cluster.write.search;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Values;
import org.geoquilt.storage.AddedColumn;

/**
 * The queries that look for some values of one key in one table. Each is a semi-join on the key's
 * columns, which the workers' key indexes answer if the values are listed.
 *
 * @param snapshot has the table, with a layout by which all the parts that are given can be read
 */
public record KeySearch(LoadQueries queries, Snapshot snapshot, Table table, UniqueKey key) {
  /** The values that are looked for. */
  public sealed interface Wanted {
    /** Rows at the gateway, with the key's columns. */
    record Listed(Batch keys) implements Wanted {}

    /** The keys of these parts, deleted rows included. */
    record Stored(List<Part> parts) implements Wanted {}

    /** Every value. */
    record All() implements Wanted {}
  }

  /** The id under which a query reads the wanted parts, as a table without a name. */
  private static final long WANTED_TABLE = Long.MAX_VALUE;

  /** To group a table costs less than to join it with more than this share of its rows. */
  private static final double LARGE_SHARE = 0.25;

  private static final int MAX_REPORTED_DUPLICATES = 64;

  /**
   * Whether some of the table's rows have one of the values. Deleted rows may count, so true is
   * only a hint.
   */
  public boolean findsAny(Wanted wanted, Table rows) {
    Plan found = new Limit(matching(wanted), 0, 1);
    return queries.firstRows(found, only(rows, wanted), purpose()).isPresent();
  }

  /** Gives the keys of some of the table's rows, perhaps with deleted ones. */
  void read(Table rows, Consumer<Batch> keys) {
    queries.run(scan(table.id()), only(rows, new Wanted.All()), purpose(), keys);
  }

  /** The least and the greatest value of the key's first column, an integer, in these rows. */
  LongSummaryStatistics span(Table rows) {
    Type type = key.types().getFirst();
    Plan ends =
        new Aggregate(
            scan(table.id()),
            List.of(),
            List.of(PlanBuilder.call("min", type, 0), PlanBuilder.call("max", type, 0)));
    Batch row = queries.firstRows(ends, only(rows, new Wanted.All()), purpose()).orElseThrow();
    LongSummaryStatistics span = span(row.column(0));
    span.combine(span(row.column(1)));
    return span;
  }

  /** Returns the span of some integers. If all are NULL, the least is above the greatest. */
  static LongSummaryStatistics span(Vector values) {
    return IntStream.range(0, values.size())
        .filter(row -> !values.isNull(row))
        .mapToLong(row -> (Long) values.get(row))
        .summaryStatistics();
  }

  /** Fails with 23505 if two live rows of the table share one of the values. */
  public void requireUnique(Wanted wanted) {
    repeatedValues(wanted, 1)
        .ifPresent(
            values -> {
              throw violation(values);
            });
  }

  /** Looks for the same, and also for the committed rows that have such values. */
  public Optional<DuplicateKey> findDuplicate(Wanted wanted) {
    return repeatedValues(wanted, MAX_REPORTED_DUPLICATES)
        .map(values -> new DuplicateKey(violation(values), table.id(), committedRowsWith(values)));
  }

  private long[] committedRowsWith(Batch values) {
    Plan rows =
        new Scan(
            table.id(),
            table.name(),
            PlanBuilder.concat(key.positions(), List.of(Scan.ROW_ID)),
            PlanBuilder.concat(key.types(), List.of(Type.BIGINT)),
            Expr.TRUE);
    Plan found = semiJoin(rows, new Values(key.types(), values));
    List<Batch> ids = new ArrayList<>();
    queries.run(
        new Project(found, List.of(PlanBuilder.lastColumn(found))),
        only(table.withPending(List.of()), new Wanted.All()),
        purpose(),
        ids::add);
    return RowSearch.rowIds(ids);
  }

  private Optional<Batch> repeatedValues(Wanted wanted, int limit) {
    boolean large =
        wanted instanceof Wanted.Stored(List<Part> parts)
            && parts.stream().mapToLong(Part::rows).sum() >= LARGE_SHARE * table.rows();
    Plan groups =
        new Aggregate(
            matching(large ? new Wanted.All() : wanted),
            PlanBuilder.positions(0, key.types().size()),
            List.of(PlanBuilder.call("count", Type.BIGINT)));
    Expr repeated = Expressions.call(">", PlanBuilder.lastColumn(groups), PlanBuilder.bigint(1));
    Plan first = new Limit(PlanBuilder.filter(groups, repeated), 0, limit);
    List<Batch> found = new ArrayList<>();
    queries.run(first, only(table, wanted), purpose(), found::add);
    return Optional.of(
            Batch.concat(
                key.types(),
                found.stream()
                    .map(rows -> rows.select(PlanBuilder.positions(0, key.types().size())))
                    .toList()))
        .filter(values -> values.size() > 0);
  }

  /** The key's columns of the rows that have a wanted value. A key with a NULL equals none. */
  private Plan matching(Wanted wanted) {
    Plan rows = scan(table.id());
    List<Expr> columns = PlanBuilder.columns(rows);
    return switch (wanted) {
      case Wanted.All _ ->
          PlanBuilder.filter(
              rows, columns.stream().map(each -> Expressions.call("is_not_null", each)).toList());
      case Wanted.Stored _ -> semiJoin(rows, scan(WANTED_TABLE));
      case Wanted.Listed(Batch keys) when keys.size() == 1 ->
          PlanBuilder.filter(rows, equalities(columns, constants(keys)));
      case Wanted.Listed(Batch keys) ->
          semiJoin(PlanBuilder.filter(rows, bounds(columns, keys)), new Values(key.types(), keys));
    };
  }

  private Plan semiJoin(Plan rows, Plan wanted) {
    List<Expr> left = PlanBuilder.columns(key.types(), 0);
    List<Expr> right = PlanBuilder.columns(key.types(), rows.types().size());
    return new Join(JoinKind.SEMI, rows, wanted, Expr.and(equalities(left, right)));
  }

  private static List<Expr> equalities(List<Expr> left, List<Expr> right) {
    return IntStream.range(0, left.size())
        .mapToObj(column -> Expressions.call("=", left.get(column), right.get(column)))
        .toList();
  }

  private List<Expr> constants(Batch row) {
    return IntStream.range(0, key.types().size())
        .<Expr>mapToObj(at -> new Expr.Constant(row.column(at).get(0), key.types().get(at)))
        .toList();
  }

  /** A segment tests the bounds of an integer column without unpacking it. */
  private static List<Expr> bounds(List<Expr> columns, Batch keys) {
    List<Expr> bounds = new ArrayList<>();
    for (int at = 0; at < columns.size(); at++) {
      if (columns.get(at).type().isInteger()) {
        LongSummaryStatistics range = span(keys.column(at));
        bounds.add(Expressions.call(">=", columns.get(at), PlanBuilder.bigint(range.getMin())));
        bounds.add(Expressions.call("<=", columns.get(at), PlanBuilder.bigint(range.getMax())));
      }
    }
    return bounds;
  }

  private Plan scan(long id) {
    return new Scan(id, table.name(), key.positions(), key.types(), Expr.TRUE);
  }

  /**
   * Returns a snapshot in which the table has just these rows. They may be of a state before the
   * load added a column. The table keeps the snapshot's name, since its new one may be taken there.
   */
  private Snapshot only(Table rows, Wanted wanted) {
    List<AddedColumn> added = table.log().addedColumns();
    Snapshot narrowed =
        snapshot.withTable(
            table
                .withIdentity(snapshot.table(table.id()).orElse(table).identity())
                .withCommitted(rows.committed())
                .withPending(rows.pending())
                .withAddedColumns(added));
    return wanted instanceof Wanted.Stored(List<Part> own)
        ? narrowed.withTable(
            new Table(WANTED_TABLE, "", table.columns(), own)
                .withAddedColumns(added)
                .withStatistics(table.statistics()))
        : narrowed;
  }

  private String purpose() {
    return "search for duplicates in " + key.name();
  }

  private SqlException violation(Batch rows) {
    List<String> values =
        IntStream.range(0, key.columns().size())
            .mapToObj(at -> TextFormat.print(key.types().get(at), rows.column(at).get(0)))
            .toList();
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"" + key.name() + "\"",
        "Key (%s)=(%s) occurs more than once. Nothing was changed."
            .formatted(String.join(", ", key.columns()), String.join(", ", values)),
        null);
  }
}
