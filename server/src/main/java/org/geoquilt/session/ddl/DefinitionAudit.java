package org.geoquilt.session.ddl;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Schema;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.session.system.RightsDump;
import org.geoquilt.sql.statement.Statement;

/**
 * Records what a statement does to definitions and rights. It compares the catalog before and
 * after, so it also finds what CASCADE drops and what default privileges grant.
 */
record DefinitionAudit(StatementContext context) {
  private static final int BYTES_OF_RECORD = 1200;

  StatementResult record(Statement statement, Supplier<StatementResult> work) {
    Namespace before = context.snapshot().namespace();
    StatementResult result = work.get();
    Namespace after = context.snapshot().namespace();
    for (Namespace.Change change : after.changesSince(before)) {
      CatalogObject object = change.subject();
      Schema schema =
          object instanceof Relation relation
              ? (change.after() == null ? before : after).schemaOf(relation)
              : (Schema) object;
      if (schema.isTemporary()) {
        continue;
      }
      String name = object instanceof Schema ? object.name() : schema.name() + "." + object.name();
      boolean onlyRights = statement instanceof Statement.ChangeRights && change.after() != null;
      String action = onlyRights ? ((Statement.ChangeRights) statement).tag() : action(change);
      if (!onlyRights) {
        add(AuditEvent.Kind.SCHEMA, action, name, context.text());
      }
      if (changesRights(change)) {
        add(
            AuditEvent.Kind.RIGHTS,
            action,
            name,
            difference(rights(change.before(), before), rights(change.after(), after)));
      }
    }
    return result;
  }

  private void add(AuditEvent.Kind kind, String action, String name, String detail) {
    context.transaction().keep(Math.min(BYTES_OF_RECORD, name.length() + detail.length()));
    context.transaction().audit().add(kind, action, name, detail);
  }

  private static String action(Namespace.Change change) {
    return (change.before() == null ? "CREATE " : change.after() == null ? "DROP " : "ALTER ")
        + (change.subject() instanceof Relation relation ? relation.kind().keywords() : "SCHEMA");
  }

  private static boolean changesRights(Namespace.Change change) {
    if (change.before() == null || change.after() == null) {
      return change.before() == null && !change.after().protection().equals(Protection.INITIAL);
    }
    return !change.before().owner().equals(change.after().owner())
        || !change.before().protection().equals(change.after().protection());
  }

  private static Set<String> rights(CatalogObject object, Namespace namespace) {
    RightsDump dump = new RightsDump(namespace, _ -> true);
    return new LinkedHashSet<>(
        switch (object) {
          case null -> List.<String>of();
          case Schema schema -> dump.of(schema);
          case Relation relation -> dump.of(relation);
        });
  }

  /** Lists the statements that the object's rights have gained, after a plus, and lost. */
  private static String difference(Set<String> before, Set<String> after) {
    return Stream.concat(
            Sets.difference(after, before).stream().map(sql -> "+ " + sql),
            Sets.difference(before, after).stream().map(sql -> "- " + sql))
        .collect(joining("\n"));
  }
}
