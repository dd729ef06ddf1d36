package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** Drops relations, with what depends on them. */
record DropStatements(StatementContext context, RelationNames names, NamedSequences sequences) {
  StatementResult run(Statement.Drop drop) {
    String command = "DROP " + drop.kind().keywords();
    context.transaction().load(command);
    List<Relation> named = new ArrayList<>();
    for (TableName name : drop.names()) {
      find(name, drop).ifPresent(found -> named.add(RelationNames.ofKind(drop.kind(), found)));
    }
    drop(command, named, drop.cascade());
    return new StatementResult.Done(command);
  }

  /** An administrator may drop another session's temporary relation, by naming its schema. */
  private Optional<Relation> find(TableName name, Statement.Drop drop) {
    Optional<Relation> found = context.names().findInAnySession(name);
    if (found.filter(context.names()::isOfOtherSession).isPresent()) {
      context.transaction().access().require(Optional.of(Role.ADMINISTRATOR));
    } else if (found.isEmpty()
        && drop.kind() == RelationKind.INDEX
        && !drop.ifExists()
        && context.names().hasKnownSchema(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "index \"" + name.name() + "\" does not exist");
    } else if (found.isEmpty()) {
      names.skipOrRefuse(drop.kind().noun(), name, drop.ifExists());
    }
    return found;
  }

  void drop(String command, List<Relation> named, boolean cascade) {
    Load load = context.transaction().load(command);
    for (Relation relation : withViews(named, cascade)) {
      if (context.snapshot().namespace().relation(relation.oid()).isEmpty()) {
        // It has gone with its table.
        continue;
      }
      switch (relation) {
        case Table table -> {
          if (table.sequence().filter(sequence -> !sequence.owned()).isPresent()) {
            sequences.release(load, table);
          }
          context.transaction().drop(command, table.id());
        }
        case Index index -> new IndexStatements(context, names).drop(load, index);
        case Sequence sequence -> load.drop(sequence);
      }
    }
  }

  /** These relations, and with CASCADE all the views that read them. */
  private List<Relation> withViews(List<Relation> named, boolean cascade) {
    Namespace namespace = context.snapshot().namespace();
    Map<Long, Relation> seen = new LinkedHashMap<>();
    named.forEach(relation -> seen.put(relation.oid(), relation));
    List<Relation> dropped = new ArrayList<>(seen.values());
    for (int next = 0; next < dropped.size(); next++) {
      List<Table> views =
          namespace.viewsOn(dropped.get(next).oid()).stream()
              .filter(view -> !seen.containsKey(view.oid()))
              .toList();
      if (!cascade && !views.isEmpty()) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS,
            "cannot drop \"%s\" because other objects depend on it"
                .formatted(dropped.get(next).name()),
            new DependentViews(context).dropFirst(views),
            null);
      }
      views.forEach(view -> seen.put(view.oid(), view));
      dropped.addAll(views);
    }
    return dropped;
  }
}
