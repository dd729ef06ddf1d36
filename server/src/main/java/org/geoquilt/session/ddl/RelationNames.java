package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.GeneratedNames;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.parser.IndexColumns;
import org.geoquilt.sql.tree.TableName;

/** The rules for names that all of DDL shares: which are free, and what a missing one means. */
record RelationNames(StatementContext context, Consumer<Notice> notices) {
  private Namespace namespace() {
    return context.snapshot().namespace();
  }

  /** A stored relation of such a name would hide one of PostGIS's lists from every session. */
  boolean isTaken(Schema schema, String name) {
    return namespace().relation(schema.oid(), name).isPresent()
        || context.virtualTable(schema.name(), name).isPresent();
  }

  /** False, after a notice, if the name is taken and may be. Otherwise that is 42P07. */
  boolean isFree(Schema schema, String name, boolean mayBeTaken) {
    if (!isTaken(schema, name)) {
      return true;
    } else if (!mayBeTaken) {
      throw Relation.duplicate(name);
    }
    notices.accept(Notice.of("relation \"" + name + "\" already exists, skipping"));
    return false;
  }

  /** Nothing, after a notice, if there is none and the statement says IF EXISTS. */
  Optional<Relation> find(TableName name, boolean ifExists) {
    Optional<Relation> found = context.names().find(name);
    if (found.isEmpty()) {
      skipOrRefuse("relation", name, ifExists);
    }
    return found;
  }

  /** For a name that means no stored relation. */
  void skipOrRefuse(String noun, TableName name, boolean ifExists) {
    boolean knownSchema = context.names().hasKnownSchema(name);
    if (!ifExists) {
      throw knownSchema ? context.names().notStored(name) : Schema.missing(name.schema());
    }
    notices.accept(
        Notice.of(
            "%s \"%s\" does not exist, skipping"
                .formatted(
                    knownSchema ? noun : "schema", knownSchema ? name.name() : name.schema())));
  }

  static <R extends Relation> R ofKind(RelationKind kind, R relation) {
    if (relation.kind() != kind) {
      throw kind.mismatch(relation.name());
    }
    return relation;
  }

  /**
   * The table, with an oid and a free name for each of its new keys and indexes.
   *
   * @param renumbers whether a name that was given, and is taken, gets a number in place of 42P07.
   *     Earlier releases let the keys of two tables have one name, and their backups must restore
   */
  Table withIndexesNamed(Load load, Table table, boolean renumbers) {
    Schema schema = namespace().schemaOf(table);
    Set<String> own = new HashSet<>(Set.of(table.name()));
    table.indexes().forEach(index -> own.add(index.name()));
    Predicate<String> taken =
        name -> own.contains(name) || (isTaken(schema, name) && !isIndexOf(table, name));
    List<TableRule> rules = new ArrayList<>(table.rules());
    for (long kind : List.of(TableRule.Indexed.NEW, TableRule.Indexed.NEW_UNNAMED)) {
      for (int at = 0; at < rules.size(); at++) {
        if (rules.get(at) instanceof TableRule.Indexed index && index.oid() == kind) {
          String name =
              kind == TableRule.Indexed.NEW
                  ? GeneratedNames.numbered(index.name(), taken)
                  : generatedName(table, index, taken.or(other -> isCheckOf(table, other)));
          if (kind == TableRule.Indexed.NEW && !renumbers && !name.equals(index.name())) {
            throw Relation.duplicate(index.name());
          }
          own.add(name);
          rules.set(at, index.as(load.ddl().newOid(), name));
        }
      }
    }
    return table.withRules(rules);
  }

  /** Such an index is either among the table's rules still, or is being dropped. */
  private boolean isIndexOf(Table table, String name) {
    return namespace().relation(table.schema(), name).orElse(null) instanceof Index index
        && index.table() == table.oid();
  }

  private static boolean isCheckOf(Table table, String name) {
    return table.rules(TableRule.Check.class).stream().anyMatch(check -> check.name().equals(name));
  }

  private static String generatedName(
      Table table, TableRule.Indexed rule, Predicate<String> taken) {
    return switch (rule) {
      case TableRule.Key key when key.primary() ->
          GeneratedNames.choose(table.name(), "", "pkey", taken);
      case TableRule.Key key ->
          GeneratedNames.choose(
              table.name(),
              String.join("_", key.columns()),
              key.constraint() ? "key" : "idx",
              taken);
      case TableRule.PlainIndex index -> {
        List<String> labels = new ArrayList<>();
        Stream.concat(index.elements().stream().map(IndexColumns::label), index.included().stream())
            .forEach(label -> labels.add(GeneratedNames.numbered(label, labels::contains)));
        yield GeneratedNames.choose(table.name(), String.join("_", labels), "idx", taken);
      }
    };
  }
}
