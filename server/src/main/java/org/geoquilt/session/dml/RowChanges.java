package org.geoquilt.session.dml;

import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;

/**
 * What a statement does to one table.
 *
 * @param plan logical, with the columns that the input of a {@code TableWrite} has
 * @param numbered whether the serial column is yet to be filled
 */
record RowChanges(Table table, Kind kind, Plan plan, boolean numbered) {
  enum Kind {
    INSERT,
    DELETE,
    /** Each row is deleted, and added again. The new ids must keep the order of the old ones. */
    UPDATE,
    /** As an UPDATE, but the old rows are in another table, which goes as a whole. */
    COPY
  }

  /** The copy that ALTER TABLE makes, from projections over a sort of a table by its row ids. */
  static RowChanges copy(Table table, Plan sorted, boolean numbered) {
    return new RowChanges(table, Kind.COPY, withKeyInPlaceOfSort(sorted), numbered);
  }

  private static Plan withKeyInPlaceOfSort(Plan plan) {
    if (plan instanceof Sort sort) {
      Expr key = PlanBuilder.columns(sort).get(sort.keys().getFirst().column());
      return PlanBuilder.append(sort.input(), List.of(key));
    }
    Project project = (Project) plan;
    Plan input = withKeyInPlaceOfSort(project.input());
    return new Project(
        input, PlanBuilder.concat(project.expressions(), List.of(PlanBuilder.lastColumn(input))));
  }

  boolean adds() {
    return kind != Kind.DELETE;
  }

  boolean removes() {
    return kind == Kind.DELETE || kind == Kind.UPDATE;
  }

  boolean keepsOrder() {
    return kind == Kind.UPDATE || kind == Kind.COPY;
  }

  /** The position of the old row's id, after any new columns. */
  int oldId() {
    return adds() ? table.columns().size() : 0;
  }
}
