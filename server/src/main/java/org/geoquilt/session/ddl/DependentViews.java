package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.planner.DescribingEnvironment;
import org.geoquilt.sql.planner.FunctionText;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.PolicyColumns;
import org.geoquilt.sql.planner.ViewText;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * Which changes of a table or view the views that read it allow.
 *
 * <p>A view follows renames and moves by its {@link ViewSource}s. These changes are refused with
 * 0A000:
 *
 * <ul>
 *   <li>dropping or retyping a column that a view may use, or dropping the primary key under one
 *       that groups;
 *   <li>adding or renaming a column under a view that takes whole rows, if the rest of the view
 *       could notice;
 *   <li>adding columns to a view, if the {@code *} of another would show them;
 *   <li>any change after which a view's text could not be written into a backup.
 * </ul>
 */
record DependentViews(StatementContext context) {
  /** Refuses an ALTER TABLE that drops or retypes a column, or drops a key, that a view may use. */
  void requireUnaffected(Table table, Table altered) {
    boolean losesKey =
        table.rules(TableRule.Key.class).stream()
            .filter(TableRule.Key::primary)
            .anyMatch(
                key -> altered.indexes().stream().noneMatch(index -> index.oid() == key.oid()));
    refuseFor(
        table,
        view -> {
          List<Token> query = Lexer.tokens(view.query());
          return new TableReferences(query).mayUse(lostColumns(view, table, altered))
              || (losesKey && query.stream().anyMatch(token -> token.is("group")));
        });
  }

  /**
   * As in PostgreSQL, a whole row has the columns that its table has now. So a view that takes
   * whole rows is bound to those, and the change is refused if the rest of the view could notice
   * that.
   */
  void rebindWholeRows(Load load, long oid) {
    Table table = context.snapshot().namespace().table(oid).orElseThrow();
    for (Table view : context.snapshot().namespace().viewsOn(oid)) {
      TableRule.View rule = view.view().orElseThrow();
      List<ViewSource> sources = new ArrayList<>(rule.sources());
      sources.replaceAll(source -> source.oid() == oid ? rebound(source, table, view) : source);
      if (!sources.equals(rule.sources())) {
        List<TableRule> rules = new ArrayList<>(view.rules());
        rules.set(rules.indexOf(rule), rule.withSources(sources));
        load.ddl().redefine(view.withRules(rules));
      }
    }
  }

  private ViewSource rebound(ViewSource source, Table table, Table view) {
    ViewSource now = ViewSource.of(source.schema(), source.name(), table);
    if (now.equals(source)) {
      return source;
    }
    TableReferences query = new TableReferences(Lexer.tokens(view.view().orElseThrow().query()));
    TableName written = new TableName(source.schema(), source.name());
    if (query.all().stream()
        .filter(each -> each.name().equals(written))
        .noneMatch(each -> query.mayTakeWholeRows(each, source.columnNames()))) {
      return source;
    } else if (query.mayUseAsColumns(ViewText.changedNames(source, table))) {
      throw SqlException.unsupported(
          "this change of \"" + table.name() + "\" while a view takes its whole rows",
          dropFirst(List.of(view)));
    }
    return now;
  }

  /** The names by which the view knows the columns that are dropped or retyped. */
  private static List<String> lostColumns(TableRule.View view, Table table, Table altered) {
    List<String> lost = new ArrayList<>();
    for (ViewSource source : view.sources()) {
      for (int at = 0; source.oid() == table.oid() && at < source.columnIds().size(); at++) {
        int id = source.columnIds().get(at);
        if (!table
            .column(id)
            .map(DependentViews::typeOf)
            .equals(altered.column(id).map(DependentViews::typeOf))) {
          lost.add(source.columnNames().get(at));
        }
      }
    }
    return lost;
  }

  private static Column typeOf(Column column) {
    return new Column("", column.type(), column.modifiers(), false)
        .withCollation(column.collated());
  }

  private void refuseFor(Table table, Predicate<TableRule.View> affected) {
    for (Relation user : context.snapshot().namespace().dependents(table.oid())) {
      if (user instanceof UserFunction function && affected.test(FunctionText.asView(function))) {
        throw SqlException.unsupported(
            "this change of \"%s\" while function %s reads it"
                .formatted(table.name(), function.name()));
      }
      for (Policy policy :
          user instanceof Table ? user.protection().policies() : List.<Policy>of()) {
        if (policy.reads(table.oid())
            && affected.test(PolicyColumns.named(policy, (Table) user).asView())) {
          throw SqlException.unsupported(
              "this change of \"%s\" while policy \"%s\" of \"%s\" reads it"
                  .formatted(table.name(), policy.name(), user.name()));
        }
      }
    }
    List<Table> views =
        context.snapshot().namespace().viewsOn(table.oid()).stream()
            .filter(each -> mayHold(() -> affected.test(each.view().orElseThrow()), true))
            .toList();
    if (!views.isEmpty()) {
      throw SqlException.unsupported(
          "this change of \"" + table.name() + "\" while a view reads it", dropFirst(views));
    }
  }

  /**
   * Makes a change of these relations, and refuses it if a backup could then no longer restore a
   * view that reads one of them. That is rare: {@link ViewText#current} cannot rewrite a column
   * that is named with its schema, nor keep a primary key through renamed columns.
   */
  void keepRestorable(List<Relation> changed, Runnable change) {
    Namespace before = context.snapshot().namespace();
    List<Table> views =
        changed.stream()
            .flatMap(relation -> before.viewsOn(relation.oid()).stream())
            .distinct()
            .filter(this::isRestorable)
            .toList();
    change.run();
    List<Table> spoilt = views.stream().filter(view -> !isRestorable(view)).toList();
    if (!spoilt.isEmpty()) {
      throw SqlException.unsupported(
          "this change, after which the text of a view could not be written,", dropFirst(spoilt));
    }
  }

  private boolean isRestorable(Table view) {
    return mayHold(
        () -> {
          Planner.requireRestorable(view, new DescribingEnvironment(context));
          return true;
        },
        false);
  }

  /** The answer of a test of a view's query, or the other one if the query no longer works. */
  private static boolean mayHold(BooleanSupplier test, boolean ifBroken) {
    try {
      return test.getAsBoolean();
    } catch (SqlException broken) {
      if (!broken.blamesStatement()) {
        throw broken;
      }
      return ifBroken;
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
    refuseFor(view, reader -> new TableReferences(Lexer.tokens(reader.query())).mayUse(added));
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
      String text = ViewText.current(view.view().orElseThrow(), context.snapshot().namespace());
      Statement.Query query = new Statement.Query(Lexer.tokens(text));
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

  String dropFirst(List<? extends Relation> views) {
    return (views.stream().allMatch(Table.class::isInstance)
            ? "Drop these views first: "
            : "Drop these first: ")
        + String.join(", ", views.stream().map(context.names()::sqlName).toList())
        + ".";
  }
}
