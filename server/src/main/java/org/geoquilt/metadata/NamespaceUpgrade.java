package org.geoquilt.metadata;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.tree.TableName;

/**
 * Turns a version of format 1 or 2, which had nothing but a list of tables, into one with a whole
 * namespace. The tables have been read into the schema public, each with its id for an oid.
 */
final class NamespaceUpgrade {
  /**
   * How the stored name of a temporary table began. Its session has ended, since no node is
   * running.
   */
  private static final String TEMPORARY = "pg_temp_";

  /**
   * The tables of {@code pg_catalog} in those formats. A name without a schema meant them first.
   */
  private static final Set<String> SYSTEM_TABLES =
      Set.of(
          """
          pg_am pg_attrdef pg_attribute pg_auth_members pg_class pg_collation pg_constraint
          pg_database pg_db_role_setting pg_depend pg_description pg_enum pg_extension pg_index
          pg_inherits pg_namespace pg_policy pg_proc pg_publication pg_publication_namespace
          pg_publication_rel pg_roles pg_sequence pg_settings pg_stat_activity pg_statistic_ext
          pg_stats pg_tables pg_tablespace pg_trigger pg_type pg_user"""
              .split("\\s"));

  private Namespace namespace;
  private long nextOid;

  private NamespaceUpgrade(Namespace old) {
    namespace = old;
    nextOid = Oids.after(old);
  }

  /** Only the present format records the time of a commit. */
  static boolean isNeededFor(Snapshot snapshot) {
    return snapshot.committedAt().equals(Instant.EPOCH);
  }

  static Snapshot apply(Snapshot old, SerialUpgrade serials) {
    NamespaceUpgrade upgrade = new NamespaceUpgrade(old.namespace());
    upgrade.dropTemporaryTables();
    upgrade.namespace.tables().forEach(upgrade::upgradeRules);
    return old.withNamespace(serials.apply(upgrade.namespace, () -> upgrade.nextOid++));
  }

  private void dropTemporaryTables() {
    namespace =
        namespace.replace(
            namespace.tables().stream()
                .filter(table -> table.name().startsWith(TEMPORARY))
                .toList(),
            List.of());
  }

  /**
   * Each key becomes an index. Its name could be any other key's or table's, and then gets a
   * number.
   */
  private void upgradeRules(Table table) {
    List<TableRule> rules = new ArrayList<>(table.rules());
    for (int at = 0; at < rules.size(); at++) {
      if (rules.get(at) instanceof TableRule.Key key) {
        rules.set(at, key.as(nextOid++, namespace.freeName(table.schema(), key.name())));
      } else if (rules.get(at) instanceof TableRule.View view) {
        rules.set(
            at,
            new TableRule.View(
                view.query(), sourcesOf(view), view.materialised(), view.readable()));
      } else {
        continue;
      }
      namespace = namespace.with(table.withRules(rules));
    }
  }

  /** A query that can no longer be parsed reads nothing. */
  private List<ViewSource> sourcesOf(TableRule.View view) {
    List<TableName> names;
    try {
      names = TableReferences.namesIn(Lexer.tokens(view.query()));
    } catch (SqlException unparsed) {
      if (!unparsed.blamesStatement()) {
        throw unparsed;
      }
      return List.of();
    }
    List<ViewSource> sources = new ArrayList<>();
    for (TableName name : names) {
      boolean inPublic =
          name.schema() == null
              ? !SYSTEM_TABLES.contains(name.name())
              : name.schema().equals(TableName.PUBLIC);
      if (inPublic
          && namespace.relation(Schema.PUBLIC.oid(), name.name()).orElse(null)
              instanceof Table used) {
        sources.add(ViewSource.of(name.schema(), name.name(), used));
      }
    }
    return sources;
  }
}
