package org.geoquilt.session.ddl;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;

/** Keeps an object from a backup from showing anybody more than the original did. */
public final class RestoredRights {
  private final RightsEditor editor;

  RestoredRights(RightsEditor editor) {
    this.editor = editor;
  }

  public RestoredRights(StatementContext context, Consumer<Notice> notices) {
    this(
        new RightsEditor(
            context, context.transaction().load("a restore"), new RelationNames(context, notices)));
  }

  /**
   * Runs one step of a restore. What it creates gets no default privileges, since the backup lists
   * all the grants that it had.
   */
  StatementResult restrict(Statement statement, Supplier<StatementResult> step) {
    Namespace before = editor.namespace();
    StatementResult result = step.get();
    for (Namespace.Change change : editor.namespace().changesSince(before)) {
      if (change.before() == null && !change.after().protection().grants().isEmpty()) {
        editor.store(change.after(), change.after().protection().withGrants(List.of()));
      }
    }
    if (statement instanceof Statement.ChangeRights(_, RightsChange.RelationOwner change)
        && !editor.access().roles().exists(editor.access().resolve(change.owner()))
        && editor.context().names().find(change.name()).orElse(null) instanceof Table view
        && view.view().isPresent()) {
      detachFromOwner(view);
    }
    return result;
  }

  /** The query of a view whose owner is missing must not run as the administrator who restores. */
  private void detachFromOwner(Table view) {
    close(view);
    editor.warn(
        SqlState.WARNING,
        view.kind() == RelationKind.VIEW
            ? "view \"%s\" lacks its owner, so it has security_invoker set".formatted(view.name())
            : "materialized view \"%s\" lacks its owner, so it is a plain table"
                .formatted(view.name()));
  }

  /**
   * Keeps the stored SQL of a relation that this transaction has made from showing any row. A table
   * loses its policies, a view runs as its reader, and a materialised view becomes a table.
   */
  public void close(Table relation) {
    Namespace committed = editor.context().transaction().pin().orElseThrow().snapshot().namespace();
    if (committed.relation(relation.oid()).isPresent()) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE, "\"" + relation.name() + "\" is not being restored");
    } else if (relation.kind() == RelationKind.TABLE) {
      editor.store(relation, relation.protection().withPolicies(List.of()));
    } else if (relation.kind() == RelationKind.VIEW) {
      editor.store(relation, relation.protection().with(Protection.Option.SECURITY_INVOKER, true));
    } else {
      List<TableRule> rules =
          relation.rules().stream().filter(rule -> !(rule instanceof TableRule.View)).toList();
      editor.load().ddl().redefine(relation.withRules(rules));
    }
  }
}
