package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.SequenceLiterals;
import org.geoquilt.sql.statement.SequenceClauses;
import org.geoquilt.sql.tree.TableName;

/**
 * Keeps a table's sequences in step with its definition. A serial or identity column is a default
 * and a sequence that the column owns, so this makes, alters and drops those sequences, and binds
 * each default to the sequences that it names.
 */
record ColumnSequences(StatementContext context, RelationNames names, Load load) {
  private Namespace namespace() {
    return context.snapshot().namespace();
  }

  private SequenceStatements statements() {
    return new SequenceStatements(context, names);
  }

  /** The columns that are serial, and have no sequence yet. */
  static List<Column> awaitingSequences(Table table) {
    return table.columns().stream()
        .filter(column -> column.serial() && table.defaultOf(column.name()).isEmpty())
        .toList();
  }

  /** The clauses that give the identities of a table's copy the same options. */
  Map<String, SequenceClauses> identitiesLike(Table model) {
    return identitiesOf(model, namespace());
  }

  static Map<String, SequenceClauses> identitiesOf(Table model, Namespace namespace) {
    Map<String, SequenceClauses> clauses = new HashMap<>();
    for (Sequence owned : namespace.sequencesOwnedBy(model.oid())) {
      if (owned.isOfIdentityColumn()) {
        clauses.put(
            ownerOf(owned, model).orElseThrow().name(), SequenceClauses.copying(owned.options()));
      }
    }
    return clauses;
  }

  /**
   * Returns the table as it is to be stored, after making the sequences that it needs.
   *
   * @param identities the clauses of the identity columns, by their names
   */
  Table define(Table table, Map<String, SequenceClauses> identities) {
    return complete(
        table,
        column ->
            create(table, column, identities.getOrDefault(column.name(), SequenceClauses.NONE)));
  }

  /**
   * Like {@link #define}, for a table from a backup. One of this release has made the sequences
   * before, and an identity names its own. One of an earlier release has none.
   */
  Table restore(Table table, Map<String, SequenceClauses> identities) {
    TableRule.EarlierSerial earlier = TableRule.EarlierSerial.of(table.rules());
    return complete(
        table,
        column -> {
          TableName named = identities.getOrDefault(column.name(), SequenceClauses.NONE).name();
          if (named != null) {
            return ownedBy(statements().restored(named), table, column);
          }
          Sequence sequence = create(table, column, earlier, SequenceClauses.NONE);
          return earlier.owned() || sequence.isOfIdentityColumn()
              ? sequence
              : sequence.withOwnedBy(Optional.empty());
        });
  }

  private Table complete(Table table, Function<Column, Sequence> newSequence) {
    List<TableRule> rules = new ArrayList<>(table.rules());
    rules.removeIf(TableRule.EarlierSerial.class::isInstance);
    for (Column column : awaitingSequences(table)) {
      Sequence sequence = newSequence.apply(column);
      load.ddl().put(sequence);
      rules.add(TableRule.Default.nextValue(column.name(), sequence.oid()));
    }
    rules.replaceAll(rule -> rule instanceof TableRule.Default stated ? bind(stated, table) : rule);
    return table.withDefaults(rules);
  }

  private TableRule.Default bind(TableRule.Default stated, Table table) {
    TableRule.Default bound = SequenceLiterals.bind(stated, context.names());
    if (!namespace().isTemporary(table)
        && bound.sequences().stream()
            .flatMap(oid -> namespace().sequence(oid).stream())
            .anyMatch(namespace()::isTemporary)) {
      throw SqlException.unsupported("a temporary sequence in the default of a lasting table");
    }
    return bound;
  }

  private Sequence create(Table table, Column column, SequenceClauses clauses) {
    return create(table, column, TableRule.EarlierSerial.USUAL, clauses);
  }

  private Sequence create(
      Table table, Column column, TableRule.EarlierSerial naming, SequenceClauses clauses) {
    Schema schema = namespace().schemaOf(table);
    TableName given = clauses.name();
    if (given != null
        && given.isQualified()
        && context.creationSchema(given, false).oid() != schema.oid()) {
      throw SequenceStatements.inOtherSchema();
    }
    String name =
        given != null
            ? given.name()
            : naming.freeName(
                table.name(),
                column.name(),
                each -> each.equals(table.name()) || names.isTaken(schema, each));
    names.isFree(schema, name, false);
    return ownedBy(statements().define(load, schema, name, clauses, column.type()), table, column);
  }

  private static Sequence ownedBy(Sequence sequence, Table table, Column column) {
    return sequence.withOwnedBy(
        Optional.of(
            new Sequence.OwnedBy(
                table.oid(), table.columnId(column.name()), table.isIdentity(column.name()))));
  }

  private static Optional<Column> ownerOf(Sequence owned, Table table) {
    return table.column(owned.ownedBy().orElseThrow().column());
  }

  /**
   * Like {@link #define}, and it also alters or drops the sequences that the table owned before.
   */
  Table alter(Table altered, Map<String, SequenceClauses> identities) {
    for (Sequence owned : namespace().sequencesOwnedBy(altered.oid())) {
      Column column = ownerOf(owned, altered).orElse(null);
      boolean numbers =
          column != null && altered.sequenceOf(column).equals(Optional.of(owned.oid()));
      if (column == null
          || (owned.isOfIdentityColumn() && !(numbers && altered.isIdentity(column.name())))) {
        drop(owned, altered);
      } else if (numbers) {
        follow(owned, column, identities.get(column.name()));
      }
    }
    return define(altered, identities);
  }

  /**
   * An identity's sequence takes its column's new type. Unlike in PostgreSQL, that of a serial
   * column is widened with it too, so that widening the column is enough to go on counting.
   */
  private void follow(Sequence owned, Column column, SequenceClauses clauses) {
    Type type = owned.options().type();
    Type before =
        ownerOf(owned, namespace().table(owned.ownedBy().orElseThrow().table()).orElseThrow())
            .orElseThrow()
            .type();
    if (column.type() != before
        && (owned.isOfIdentityColumn()
            || SequenceOptions.greatest(column.type()) > SequenceOptions.greatest(type))) {
      statements().alter(load, owned, SequenceClauses.ofType(column.type()));
    }
    if (clauses != null) {
      statements().alter(load, namespace().sequence(owned.oid()).orElseThrow(), clauses);
    }
  }

  private void drop(Sequence owned, Table altered) {
    boolean usedElsewhere =
        altered.dependencies().contains(owned.oid())
            || namespace().dependents(owned.oid()).stream()
                .anyMatch(user -> user.oid() != altered.oid());
    if (usedElsewhere) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS,
          "cannot drop sequence \"%s\" with its column because other objects depend on it"
              .formatted(owned.name()),
          "Drop those first, or keep the sequence with ALTER SEQUENCE ... OWNED BY NONE.",
          null);
    }
    load.ddl().drop(owned);
  }
}
