package org.geoquilt.session.ddl;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.SequenceClauses;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** CREATE SEQUENCE and ALTER SEQUENCE, and the steps of a restore that complete a sequence. */
record SequenceStatements(StatementContext context, RelationNames names) {
  StatementResult create(Statement.CreateSequence create, boolean temporary) {
    Load load = context.transaction().load("CREATE SEQUENCE");
    Schema schema = context.creationSchema(create.name(), temporary);
    if (names.isFree(schema, create.name().name(), create.ifNotExists())) {
      Sequence sequence = define(load, schema, create.name().name(), create.clauses(), Type.BIGINT);
      load.ddl().put(owned(sequence, create.clauses().ownedBy()));
    }
    return new StatementResult.Done("CREATE SEQUENCE");
  }

  /** A new sequence that has not been stored, of this type unless the clauses give another. */
  Sequence define(Load load, Schema schema, String name, SequenceClauses clauses, Type type) {
    SequenceOptions options = clauses.create(type);
    Sequence sequence =
        Sequence.create(
            context.newIdentity(ObjectClass.SEQUENCE, schema, name), options, load.ddl().newId());
    return restartOf(clauses, options).map(sequence::startingAt).orElse(sequence);
  }

  private static Optional<SequencePosition> restartOf(
      SequenceClauses clauses, SequenceOptions options) {
    Optional<Long> value = clauses.restartValue(options);
    value.ifPresent(options::requireRestartable);
    return value.map(next -> new SequencePosition(next, false));
  }

  StatementResult alter(Statement.AlterSequence alter) {
    Load load = context.transaction().load("ALTER SEQUENCE");
    names
        .find(alter.name(), alter.ifExists())
        .ifPresent(found -> alter(load, Sequence.require(found), alter.clauses()));
    return new StatementResult.Done("ALTER SEQUENCE");
  }

  void alter(Load load, Sequence old, SequenceClauses clauses) {
    SequenceOptions options = clauses.alter(old.options());
    Sequence altered = owned(old.withOptions(options), clauses.ownedBy());
    Optional<SequencePosition> restart = restartOf(clauses, options);
    if (restart.isPresent()) {
      load.ddl().restart(altered, restart.get());
    } else {
      options.requireRestartable(context.positionOf(old).last());
      load.ddl().put(altered);
      if (clauses.ownedBy() == null) {
        load.sequenceRestarts().noteAlteration(altered);
      }
    }
  }

  /** The sequence with the owner of this dotted name. Without a name, its owner stays. */
  private Sequence owned(Sequence sequence, List<String> column) {
    if (column == null) {
      return sequence;
    } else if (sequence.isOfIdentityColumn()) {
      throw SqlException.unsupported("changing the ownership of an identity's sequence");
    } else if (column.isEmpty()) {
      return sequence.withOwnedBy(Optional.empty());
    } else if (column.size() < 2 || column.size() > 3) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "invalid OWNED BY option",
          "Specify OWNED BY table.column or OWNED BY NONE.",
          null);
    }
    Table table =
        context.writable(
            new TableName(
                column.size() == 3 ? column.getFirst() : null, column.get(column.size() - 2)));
    if (table.schema() != sequence.schema()) {
      throw inOtherSchema();
    }
    new DefinitionRights(context).checkCanAlter(table);
    return sequence.withOwnedBy(
        Optional.of(new Sequence.OwnedBy(table.oid(), table.columnId(column.getLast()), false)));
  }

  static SqlException inOtherSchema() {
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "sequence must be in same schema as table it is linked to");
  }

  StatementResult restore(Statement.RestorePosition step) {
    context
        .transaction()
        .load("a restore")
        .ddl()
        .put(restored(step.sequence()).startingAt(step.position()));
    return new StatementResult.Done("CALL");
  }

  StatementResult restore(Statement.RestoreOwner step) {
    context
        .transaction()
        .load("a restore")
        .ddl()
        .put(owned(restored(step.sequence()), step.column()));
    return new StatementResult.Done("CALL");
  }

  /** A backup is not trusted, so it may change only a sequence that its own restore has made. */
  Sequence restored(TableName name) {
    Sequence sequence = Sequence.require(context.names().require(name));
    if (context
        .transaction()
        .pin()
        .orElseThrow()
        .snapshot()
        .namespace()
        .relation(sequence.oid())
        .isPresent()) {
      throw Relation.duplicate(sequence.name());
    }
    return sequence;
  }
}
