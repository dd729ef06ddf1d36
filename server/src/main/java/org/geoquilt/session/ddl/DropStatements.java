package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.state.TemporaryTables;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.session.system.RuleConstants;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** Drops relations, with what depends on them. */
record DropStatements(StatementContext context, RelationNames names) {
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

  StatementResult run(Statement.DropGeometryTable function) {
    long calls;
    try (BatchSource count = context.run(context.plan(function.calls()).plan())) {
      calls = (Long) count.withoutEmptyBatches().next().column(0).get(0);
    }
    if (calls > 0) {
      run(function.drop());
    }
    String text = function.answer().text();
    BatchSource rows =
        BatchSource.inSlices(
            Math.toIntExact(calls),
            Batch.TARGET_ROWS,
            (from, to) ->
                new Batch(to - from, List.of(Vector.constant(Type.TEXT, text, to - from))));
    return new StatementResult.Rows(function.answer().columns(), rows, false, n -> "SELECT " + n);
  }

  /** Pools send it after every use, so it writes nothing unless there is something to drop. */
  StatementResult discard(TemporaryTables temporary) {
    String command = "DISCARD TEMP";
    temporary
        .schemaName()
        .flatMap(name -> context.snapshot().namespace().schema(name))
        .map(
            schema ->
                List.<Relation>copyOf(context.snapshot().namespace().relationsIn(schema.oid())))
        .filter(relations -> !relations.isEmpty())
        .ifPresent(relations -> drop(command, relations, true));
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
    } else if (found.isEmpty() && drop.kind() == RelationKind.FUNCTION && !drop.ifExists()) {
      throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + name + " does not exist");
    } else if (found.isEmpty()) {
      names.skipOrRefuse(drop.kind().noun(), name, drop.ifExists());
    }
    return found;
  }

  void drop(String command, List<Relation> named, boolean cascade) {
    Load load = context.transaction().load(command);
    List<Relation> dropped = withDependents(named, cascade);
    dropDefaults(load, dropped, cascade);
    dropBoundRules(load, dropped, cascade);
    dropPolicies(load, dropped, cascade);
    for (Relation relation : dropped) {
      if (context.snapshot().namespace().relation(relation.oid()).isEmpty()) {
        // It has gone with its table.
        continue;
      }
      switch (relation) {
        case Table table -> context.transaction().guards().drop(command, table.id());
        case Index index -> new IndexStatements(context, names).drop(load, index);
        case Sequence sequence -> load.ddl().drop(sequence);
        case UserFunction function -> load.ddl().drop(function);
      }
    }
  }

  /**
   * Removes the policies that read a dropped relation from the tables that stay. That needs
   * CASCADE. Dropping a restrictive policy reveals rows, so being a loader is not enough.
   */
  private void dropPolicies(Load load, List<Relation> dropped, boolean cascade) {
    Set<Long> gone = dropped.stream().map(Relation::oid).collect(Collectors.toSet());
    RightsEditor editor = new RightsEditor(context, load, names);
    for (Relation relation : dropped) {
      for (Relation user : context.snapshot().namespace().dependents(relation.oid())) {
        List<Policy> policies = new ArrayList<>(user.protection().policies());
        if (user instanceof Table
            && !gone.contains(user.oid())
            && policies.removeIf(policy -> policy.reads(relation.oid()))) {
          if (!cascade) {
            throw new SqlException(
                SqlState.DEPENDENT_OBJECTS,
                "cannot drop \"%s\" because a policy of table \"%s\" depends on it"
                    .formatted(relation.name(), user.name()),
                "Use DROP ... CASCADE to drop that policy too.",
                null);
          }
          if (!editor.namespace().isTemporary(user)
              && !context.rights().authority().withoutPredefinedRoles().owns(relation)) {
            editor.checkOwns(user);
          }
          editor.store(user, user.protection().withPolicies(policies));
        }
      }
    }
  }

  /**
   * Removes the defaults that name a dropped sequence from the tables that stay. That needs
   * CASCADE.
   */
  private void dropDefaults(Load load, List<Relation> dropped, boolean cascade) {
    Set<Long> gone = dropped.stream().map(Relation::oid).collect(Collectors.toSet());
    for (Relation relation : dropped) {
      if (!(relation instanceof Sequence sequence)) {
        continue;
      }
      for (Relation user : context.snapshot().namespace().dependents(sequence.oid())) {
        if (gone.contains(user.oid()) || !(user instanceof Table table)) {
          continue;
        }
        boolean needed =
            sequence.isOfIdentityColumn() && !gone.containsAll(sequence.dependencies());
        if (needed || !cascade) {
          throw new SqlException(
              SqlState.DEPENDENT_OBJECTS,
              "cannot drop sequence \"%s\" because table \"%s\" depends on it"
                  .formatted(sequence.name(), table.name()),
              needed
                  ? "Drop the identity of its column instead."
                  : "Use DROP ... CASCADE to drop the defaults that name it too.",
              null);
        }
        List<TableRule> rules = new ArrayList<>(table.rules());
        rules.removeIf(
            rule ->
                rule instanceof TableRule.Default value
                    && value.sequences().contains(sequence.oid()));
        load.ddl().redefine(table.withDefaults(rules));
      }
    }
  }

  /**
   * Does the same for the defaults and checks with a {@code regclass} constant of a dropped table.
   */
  private void dropBoundRules(Load load, List<Relation> dropped, boolean cascade) {
    Set<Long> gone = dropped.stream().map(Relation::oid).collect(Collectors.toSet());
    Namespace namespace = context.snapshot().namespace();
    for (Table table : namespace.tables()) {
      List<TableRule> rules = new ArrayList<>(table.rules());
      boolean isBound =
          !gone.contains(table.oid())
              && rules.removeIf(
                  rule ->
                      RuleConstants.tablesOf(rule, namespace).stream()
                          .anyMatch(used -> gone.contains(used.oid())));
      if (isBound && !cascade) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS,
            "cannot drop \"%s\" because a default or check of table \"%s\" depends on it"
                .formatted(dropped.getFirst().name(), table.name()),
            "Use DROP ... CASCADE to drop that rule too.",
            null);
      } else if (isBound) {
        load.ddl().redefine(table.withDefaults(rules));
      }
    }
  }

  /**
   * These relations, the sequences that they own, and with CASCADE all the views and functions that
   * use either.
   */
  private List<Relation> withDependents(List<Relation> named, boolean cascade) {
    Namespace namespace = context.snapshot().namespace();
    Map<Long, Relation> seen = new LinkedHashMap<>();
    named.forEach(relation -> seen.put(relation.oid(), relation));
    List<Relation> dropped = new ArrayList<>(seen.values());
    for (int next = 0; next < dropped.size(); next++) {
      List<Relation> views =
          namespace.dependents(dropped.get(next).oid()).stream()
              .filter(
                  user ->
                      user instanceof UserFunction
                          || (user instanceof Table table && table.view().isPresent()))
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
      for (Sequence owned : namespace.sequencesOwnedBy(dropped.get(next).oid())) {
        if (seen.putIfAbsent(owned.oid(), owned) == null) {
          dropped.add(owned);
        }
      }
    }
    return dropped;
  }
}
