package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalProject;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.GeneratedNames;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.translator.ViewQuery;

/**
 * A table of an earlier version, with the rules by which today's rights apply to it. Where today's
 * rights cannot say what a role may see, because what they would protect is gone or did not exist
 * yet, only the owner may read it. See docs/history.md.
 */
record PastTable(PastSnapshot past, Table then) {
  /** Returns nothing if the table is of the present. */
  static Optional<PastTable> of(Table table, NameEnvironment environment) {
    return PastSnapshot.isPast(table.id())
        ? environment.past().map(past -> new PastTable(past, table))
        : Optional.empty();
  }

  Optional<Table> today() {
    return past.present().namespace().table(then.oid());
  }

  boolean hasChanged() {
    return past.hasChanged(then);
  }

  /**
   * Fails with 42501 if the relation has since been dropped or replaced, unless the role owns it.
   */
  void checkStillExists(Authority reader) {
    if (reader.owns(then)) {
      return;
    } else if (today().isEmpty()) {
      throw denied("It has been dropped, so only its owner can read it.");
    } else if (!today()
        .get()
        .view()
        .map(TableRule.View::filled)
        .equals(then.view().map(TableRule.View::filled))) {
      throw denied("Its query has been replaced, so only its owner can read the earlier one.");
    }
  }

  /** Fails with 42501 if the relation has moved to a schema that the role cannot use. */
  void checkCanUseSchema(Authority reader) {
    today()
        .filter(table -> table.schema() != then.schema())
        .map(past.present().namespace()::schemaOf)
        .ifPresent(schema -> reader.checkHas(Privilege.USAGE, schema, Grant.WHOLE));
  }

  /**
   * Returns the ids of the columns that have since been dropped, unless the role owns the table.
   */
  List<Integer> hiddenColumns(Authority reader) {
    return today().filter(_ -> !reader.owns(then)).stream()
        .flatMap(table -> then.columnIds().ids().stream().filter(id -> table.column(id).isEmpty()))
        .toList();
  }

  /**
   * Returns the table under the names that its policies use today. Fails with 42501 if their
   * condition may read a column that it did not have then, or had with another type.
   */
  Table asPolicySeesIt(String condition) {
    Table today =
        today().orElseThrow(() -> denied("It has been dropped together with its policies."));
    List<Token> tokens = Lexer.tokens(condition);
    for (Column column : today.columns()) {
      boolean isAlike =
          then.column(today.columnId(column.name()))
              .filter(
                  old -> old.type() == column.type() && old.modifiers().equals(column.modifiers()))
              .isPresent();
      if (!isAlike
          && (tokens.stream().anyMatch(token -> token.names(column.name()))
              || takesWholeRows(tokens, today.name()))) {
        throw denied(
            "A policy reads the column \"%s\", which has been added or retyped since."
                .formatted(column.name()));
      }
    }
    Set<String> taken = today.columns().stream().map(Column::name).collect(Collectors.toSet());
    List<Column> columns =
        then.columnIds().ids().stream()
            .map(
                id ->
                    then.column(id)
                        .orElseThrow()
                        .named(
                            today
                                .column(id)
                                .map(Column::name)
                                .orElseGet(
                                    () ->
                                        GeneratedNames.numbered(
                                            "dropped " + id + " ", taken::contains))))
            .toList();
    return then.named(today.name()).withColumns(columns, then.columnIds());
  }

  private static boolean takesWholeRows(List<Token> tokens, String table) {
    return IntStream.range(0, tokens.size())
        .anyMatch(
            at ->
                tokens.get(at).names(table)
                    && !(at + 2 < tokens.size()
                        && tokens.get(at + 1).is(".")
                        && !tokens.get(at + 2).is("*")));
  }

  /** Whether all the rows that it had then are known to be there still. */
  boolean keepsItsRows() {
    return !hasChanged()
        || today()
            .filter(table -> table.id() == then.log().storage() && table.deletions() == 0)
            .isPresent();
  }

  /**
   * Fails with 42501 for the earlier rows of a materialised view that may hide some of what it
   * reads.
   */
  void checkNotRefreshed(Authority reader) {
    Namespace namespace = past.present().namespace();
    if (then.kind() == RelationKind.MATERIALIZED_VIEW
        && hasChanged()
        && !reader.owns(then)
        && !then.dependencies().stream()
            .flatMap(oid -> namespace.table(oid).stream())
            .allMatch(
                source ->
                    source.view().isEmpty()
                        && reader.canReadAll(source, namespace.schemaOf(source)))) {
      throw denied(
          "It has been refreshed from tables that the role cannot read, so it might show what it hides today.");
    }
  }

  /**
   * Fails with 42501 if this view, which hides something of these tables, may hide more since they
   * have changed.
   */
  void checkHidesAsToday(ViewQuery query, List<PastTable> read) {
    boolean isSafe =
        read.size() == 1
            ? read.getFirst().keepsItsRows() || hidesUnconditionally(query)
            : read.stream().noneMatch(PastTable::hasChanged);
    if (!isSafe) {
      throw denied("Its tables have changed since, so it might show what it hides today.");
    }
  }

  /**
   * Whether a view shows every row of one table, and computes each value from one column. No change
   * of a row can then make it hide another of that row's values.
   */
  private static boolean hidesUnconditionally(ViewQuery view) {
    return view.root() instanceof LogicalProject list
        && list.getInput() instanceof TableScan
        && list.getProjects().stream()
            .allMatch(value -> RelOptUtil.InputFinder.bits(value).cardinality() <= 1);
  }

  SqlException denied(String reason) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for %s as of version %d"
            .formatted(Authority.describe(then), past.version()),
        reason,
        null);
  }
}
