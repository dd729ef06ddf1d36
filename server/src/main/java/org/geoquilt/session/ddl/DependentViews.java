package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.parser.ColumnReferences;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.statement.Statement;

/**
 * Dependency tracking for views: a view is kept as text, so nothing that it reads may change in a
 * way that it could notice.
 */
record DependentViews(StatementContext context) {
  /** Refuses a change of a table if the query of one of its views may be affected. */
  void requireUnaffected(Table table, Predicate<String> affected) {
    List<Table> views =
        on(table).stream()
            .filter(each -> affected.test(each.view().orElseThrow().query()))
            .toList();
    if (!views.isEmpty()) {
      throw SqlException.unsupported(
          "this change of \"" + table.name() + "\" while a view reads it", dropFirst(views));
    }
  }

  /** As in PostgreSQL, a view that is replaced keeps its columns, and may gain more. */
  void requireReplaceable(Table view, List<Column> columns) {
    int kept = view.columns().size();
    if (columns.size() < kept || !keepsColumns(view, columns.subList(0, kept))) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot drop, rename or retype the columns of view \"" + view.name() + "\"");
    }
    List<String> added = columns.stream().skip(kept).map(Column::name).toList();
    requireUnaffected(view, query -> ColumnReferences.mayNotice(query, added));
  }

  /** Earlier releases stored no modifiers for a UNION and its like, so the old query is asked. */
  private boolean keepsColumns(Table view, List<Column> columns) {
    List<List<Object>> stored = described(view.columns());
    List<List<Object>> wanted = described(columns);
    if (stored.equals(wanted)) {
      return true;
    }
    List<Column> derived = derivedColumns(view);
    return IntStream.range(0, columns.size())
        .allMatch(
            i ->
                stored.get(i).equals(wanted.get(i))
                    || (i < derived.size()
                        && gains(view.columns().get(i), derived.get(i), columns.get(i))));
  }

  private static boolean gains(Column stored, Column derived, Column wanted) {
    return stored.modifiers().isEmpty()
        && stored.name().equals(wanted.name())
        && stored.type() == wanted.type()
        && derived.type() == wanted.type()
        && TypeModifierText.parse(derived).equals(TypeModifierText.parse(wanted));
  }

  /** None if its query no longer works. */
  private List<Column> derivedColumns(Table view) {
    try {
      Statement.Query query = new Statement.Query(Lexer.tokens(view.view().orElseThrow().query()));
      return Planner.describe(query, context, List.of()).columns();
    } catch (SqlException broken) {
      if (!broken.blamesStatement()) {
        throw broken;
      }
      return List.of();
    }
  }

  /** One modifier has several spellings, and a restore keeps the meaning alone. */
  private static List<List<Object>> described(List<Column> columns) {
    return columns.stream()
        .map(each -> List.<Object>of(each.name(), each.type(), TypeModifierText.parse(each)))
        .toList();
  }

  /** The ids of these tables, and with CASCADE of all that read them. */
  List<Long> droppedWith(List<Table> tables, boolean cascade) {
    List<Table> deleted = new ArrayList<>(tables);
    for (int next = 0; next < deleted.size(); next++) {
      releaseFalseReaders(deleted.get(next));
      List<Table> views =
          on(deleted.get(next)).stream()
              .filter(view -> deleted.stream().noneMatch(each -> each.id() == view.id()))
              .toList();
      if (!cascade && !views.isEmpty()) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS,
            "cannot drop \"%s\" because other objects depend on it"
                .formatted(deleted.get(next).name()),
            dropFirst(views),
            null);
      }
      deleted.addAll(views);
    }
    return deleted.stream().map(Table::id).toList();
  }

  /**
   * Earlier releases recorded a view as reading every table whose name it has in a FROM, though
   * that may mean a WITH query or a system table.
   */
  private void releaseFalseReaders(Table table) {
    for (Table reader : on(table)) {
      Table stored = context.transaction().definitions().table(reader.id()).orElseThrow();
      TableRule.View view = stored.view().orElseThrow();
      // No query has the stored name of a temporary table.
      if (!table.isTemporary() && !mayRead(view, table.name())) {
        List<String> uses = new ArrayList<>(view.uses());
        uses.remove(context.storedName(table));
        TableRule mended =
            new TableRule.View(view.query(), uses, view.materialised(), view.readable());
        List<TableRule> rules =
            stored.rules().stream().map(rule -> rule.equals(view) ? mended : rule).toList();
        context.transaction().load("DROP").redefine(stored.withRules(rules));
      }
    }
  }

  private boolean mayRead(TableRule.View view, String table) {
    try {
      return Planner.tablesOf(new Statement.Query(Lexer.tokens(view.query())), context)
          .contains(table);
    } catch (SqlException unparsed) {
      if (!unparsed.blamesStatement()) {
        throw unparsed;
      }
      return true;
    }
  }

  private List<Table> on(Table table) {
    return context
        .temporaryTables()
        .besideOthers(context.transaction().definitions())
        .viewsOn(context.storedName(table));
  }

  private static String dropFirst(List<Table> views) {
    return "Drop these views first: "
        + String.join(", ", views.stream().map(Table::name).toList())
        + ".";
  }
}
