package org.geoquilt.sql.translator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.rel.core.TableScan;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.TableName;

/** What the tables, parameters and session's functions of one statement stand for. */
public interface Bindings {
  List<Column> columns(TableName table);

  /** Whether the gateway holds the relation's rows, in their order. */
  boolean isComputed(TableName table);

  Optional<ViewQuery> view(TableName table);

  /**
   * Returns the rows that this mention of anything but a view may reach. The last column is the
   * row's id, which grows with each row added. Fails with 42501 if the query lacks a privilege.
   */
  Plan permittedRows(TableName table, TableScan mention);

  /**
   * Fails with 42501 unless this mention may read the view. What it returns tells, once the view's
   * query has been translated, how that must be shielded from the rest of the statement.
   */
  Supplier<Barrier> enterView(TableName view, TableScan mention);

  /** What keeps a statement from learning more of a view's tables than the view shows. */
  enum Barrier {
    /** The reader could read those tables anyway. */
    NONE,
    /** Only what is leakproof is evaluated for a row that the view leaves out. */
    ROWS,
    /** The view also hides where rows lie, so they must not come in the order of their places. */
    ROWS_AND_ORDER
  }

  /**
   * Whether the rows of a whole query must be sorted by their logical order. So it is if they will
   * be numbered as they come or go to a role from which anything is hidden, and would otherwise
   * come in the order of some table's places.
   */
  boolean mustHideOrderOf(Plan rows);

  /** Whether the rows of a whole query go to a client; see {@link PlaceExposure}. */
  boolean sendsRows();

  /** Returns where the scan's table has the column that places its rows, or -1. */
  int tiledColumnOf(Scan scan);

  /** Returns how many rows the largest table under a plan has, which may only steer the plan. */
  long largestTable(Plan rows);

  /** Whether the rows may come in the order of the places of some table. */
  boolean mayFollowPlaces(Plan rows);

  /** Whether it has a recursive query, each of whose steps runs the other WITH queries again. */
  boolean iterates();

  /** Whether a function is one of these, or is written in SQL and may call one. */
  boolean leadsToAny(String function, Set<String> called);

  /** The value in this statement of a literal whose algebra may come from an earlier one. */
  Expr.Constant literal(CallMeaning.Literal literal);

  /** A constant; or a placeholder, if the statement is only being described. */
  Expr parameter(int number, int rank);

  /** Is shown each expression as it is typed, also one that will never reach the plan. */
  void note(Expr expression);

  Optional<Expr> call(String function, List<Expr> arguments);

  /** Whether making one of the session's volatile calls twice is the same as making it once. */
  boolean isIdempotent(Expr.Call call);

  /** An implicit cast. One to a {@code regclass} or its like needs the session's names. */
  default Expr coerce(Expr value, Type type) {
    return type.isNamedOid() && value.type() != type
        ? call(type.sqlName(), List.of(value)).orElseThrow()
        : Expressions.coerce(value, type);
  }

  /**
   * Earlier releases made a text of an OID that was cast to {@code regclass} or its like, and their
   * views may use it so. This does too from now on. False if it changes no cast that was met so
   * far.
   */
  boolean takeAliasesAsText();

  /** Is present for the query of an UPDATE or a DELETE, but not for its views and policies. */
  Optional<RecheckMarks> recheckMarks();

  /** Returns the plan that stands for an uncorrelated subquery which is not repeatable. */
  Plan initPlan(Plan subquery);

  /** The types of the columns of USING, by number, filled in as their joins are translated. */
  Map<Integer, Type> usingTypes();

  /** The value of an expression that must be constant. A placeholder gives NULL. */
  Object valueOf(Expr expression, String clause);
}
