package org.geoquilt.session.ddl;

import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;

/** Keeps an object from a backup from showing anybody more than the original did. */
record RestoredRights(RightsEditor editor) {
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
    if (view.kind() == RelationKind.VIEW) {
      editor.store(view, view.protection().with(Protection.Option.SECURITY_INVOKER, true));
      editor.warn(
          SqlState.WARNING,
          "view \"%s\" lacks its owner, so it has security_invoker set".formatted(view.name()));
    } else {
      editor
          .load()
          .ddl()
          .redefine(
              view.withRules(
                  view.rules().stream()
                      .filter(rule -> !(rule instanceof TableRule.View))
                      .toList()));
      editor.warn(
          SqlState.WARNING,
          "materialized view \"%s\" lacks its owner, so it is a plain table"
              .formatted(view.name()));
    }
  }
}
