package org.geoquilt.metadata.version;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.format.EarlierSystemTables;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.tree.TableName;

/**
 * Turns a version of format 1 or 2, which had nothing but a list of tables, into one with a whole
 * namespace. The tables have been read into the schema public, each with its id for an oid.
 */
public final class NamespaceUpgrade {
  /**
   * How the stored name of a temporary table began. Its session has ended, since no node is
   * running.
   */
  private static final String TEMPORARY = "pg_temp_";

  private Namespace namespace;
  private long nextOid;

  private NamespaceUpgrade(Namespace old) {
    namespace = old;
    nextOid = Oids.after(old);
  }

  /** Only the present format records the time of a commit. */
  public static boolean isNeededFor(Snapshot snapshot) {
    return snapshot.committedAt().equals(Instant.EPOCH);
  }

  public static Snapshot apply(Snapshot old, SerialUpgrade serials) {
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
              ? !EarlierSystemTables.NAMES.contains(name.name())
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
