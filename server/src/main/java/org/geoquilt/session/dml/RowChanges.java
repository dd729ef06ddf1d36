package org.geoquilt.session.dml;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;

/**
 * What a statement does to one table.
 *
 * @param plan logical, with the columns that the input of a {@code TableWrite} has
 * @param numbered the oid of the sequence for each column that is yet to be filled, by its position
 * @param updatedColumns those to which an UPDATE assigns
 */
record RowChanges(
    Table table, Kind kind, Plan plan, Map<Integer, Long> numbered, List<String> updatedColumns) {
  enum Kind {
    INSERT,
    DELETE,
    /** Each row is deleted, and added again. The new ids must keep the order of the old ones. */
    UPDATE,
    /** As an UPDATE, but the old rows are in another table, which goes as a whole. */
    COPY
  }

  static RowChanges of(Table table, Kind kind, Plan rows) {
    if (kind == Kind.DELETE) {
      return new RowChanges(table, kind, rows, Map.of(), List.of());
    }
    DeferredDraws draws = DeferredDraws.of(rows, table);
    return new RowChanges(table, kind, draws.plan(), draws.sequences(), List.of());
  }

  /** The copy that ALTER TABLE makes, from projections over a sort of a table by its row ids. */
  static RowChanges copy(Table table, Plan sorted) {
    return of(table, Kind.COPY, withKeyInPlaceOfSort(sorted));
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

  /** Returns the part of the plan that chooses the rows, without what computes their values. */
  Plan selection() {
    Plan rows = plan;
    while (rows instanceof Project project) {
      rows = project.input();
    }
    return rows;
  }

  RowChanges assigning(List<String> columns) {
    return new RowChanges(table, kind, plan, numbered, columns);
  }

  /** Whether the statement gives the column its values, instead of carrying them over. */
  boolean assigns(String column) {
    return kind == Kind.INSERT || updatedColumns.contains(column);
  }

  /** Returns the positions of the values that each new row has unchanged from its old one. */
  Set<Integer> carried() {
    Set<Integer> carried = new HashSet<>();
    Set<Integer> sources = new HashSet<>();
    for (int position = 0; keepsOrder() && position < table.columns().size(); position++) {
      // A value that a copy puts into two columns is new in the second.
      if (kind == Kind.COPY
          ? sourceOf(plan, position).filter(sources::add).isPresent()
          : !assigns(table.columns().get(position).name())) {
        carried.add(position);
      }
    }
    return carried;
  }

  /** Returns the column below all projections that this one repeats, unless it is computed. */
  private static Optional<Integer> sourceOf(Plan rows, int column) {
    if (!(rows instanceof Project project)) {
      return Optional.of(column);
    }
    return project.expressions().get(column) instanceof Expr.Input input
        ? sourceOf(project.input(), input.index())
        : Optional.empty();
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

  /** The position after the old row's id and its tiled geometry, if the table has one. */
  int endOfOldRow() {
    return oldId() + (Column.tiledAmong(table.columns()) < 0 ? 1 : 2);
  }

  /** The position of the old row's id, after any new columns. */
  int oldId() {
    return adds() ? table.columns().size() : 0;
  }
}
