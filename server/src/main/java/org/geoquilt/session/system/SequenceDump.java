package org.geoquilt.session.system;

import java.util.List;
import java.util.function.BiConsumer;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.metadata.SequenceCounters;
import org.geoquilt.sql.planner.SequenceLiterals;

/**
 * The part of a {@link SchemaDump} that concerns sequences. All of them are made before any table,
 * since a default may name any, and an identity column then takes over the one that it names.
 */
record SequenceDump(Namespace namespace, SequenceCounters counters, long version) {
  private List<Sequence> lasting() {
    return namespace.sequences().stream().filter(each -> !namespace.isTemporary(each)).toList();
  }

  /** A position is outside the snapshot, and is read after it, so it is past the rows' numbers. */
  void beforeTables(BiConsumer<Sequence, String> statements) {
    List<Sequence> sequences = lasting();
    List<SequencePosition> positions = counters.positions(sequences);
    for (int at = 0; at < sequences.size(); at++) {
      Sequence sequence = sequences.get(at);
      SequenceOptions options = sequence.options();
      SequencePosition position = furthestSinceVersion(sequence, positions.get(at));
      statements.accept(
          sequence,
          "CREATE SEQUENCE %s AS %s START WITH %d INCREMENT BY %d MINVALUE %d MAXVALUE %d CACHE %d %s"
              .formatted(
                  sql(sequence, namespace),
                  options.type().sqlName(),
                  options.start(),
                  options.increment(),
                  options.min(),
                  options.max(),
                  options.cache(),
                  options.cycle() ? "CYCLE" : "NO CYCLE"));
      statements.accept(
          sequence,
          "SELECT setval(%s, %d, %b)"
              .formatted(
                  Quoting.literal(sql(sequence, namespace)), position.last(), position.called()));
    }
  }

  /** A later setval must not take a named snapshot's sequence back behind its rows. */
  private SequencePosition furthestSinceVersion(Sequence sequence, SequencePosition today) {
    return counters.leftSince(sequence, version + 1).stream()
        .findFirst()
        .filter(left -> !sequence.options().precedes(left.last(), today.last()))
        .orElse(today);
  }

  void afterTables(BiConsumer<Sequence, String> statements) {
    for (Sequence sequence : lasting()) {
      if (sequence.ownedBy().isPresent() && !sequence.isOfIdentityColumn()) {
        Sequence.OwnedBy owner = sequence.ownedBy().get();
        Table table = namespace.table(owner.table()).orElseThrow();
        statements.accept(
            sequence,
            "ALTER SEQUENCE %s OWNED BY %s.%s"
                .formatted(
                    sql(sequence, namespace),
                    sql(table, namespace),
                    Quoting.name(table.column(owner.column()).orElseThrow().name())));
      }
    }
  }

  /** Empty unless the column is an identity. */
  static String identityClause(Column column, Table table, Namespace namespace) {
    if (!table.isIdentity(column.name())) {
      return "";
    }
    Sequence sequence = table.sequenceOf(column).flatMap(namespace::sequence).orElseThrow();
    boolean always = table.rules().contains(new TableRule.Identity(column.name(), true));
    return " GENERATED %s AS IDENTITY (SEQUENCE NAME %s)"
        .formatted(always ? "ALWAYS" : "BY DEFAULT", sql(sequence, namespace));
  }

  /** Empty if the column has no default, or is an identity. */
  static String defaultClause(Column column, Table table, Namespace namespace) {
    return table
        .defaultOf(column.name())
        .filter(_ -> !table.isIdentity(column.name()))
        .map(
            rule ->
                " DEFAULT "
                    + SequenceLiterals.shown(rule, namespace, sequence -> sql(sequence, namespace)))
        .orElse("");
  }

  private static String sql(Relation relation, Namespace namespace) {
    return SchemaDump.dumpedName(relation, namespace).sql();
  }
}
