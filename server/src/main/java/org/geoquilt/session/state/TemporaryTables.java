package org.geoquilt.session.state;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Temporary tables by name mangling: they are ordinary tables whose names start with a prefix that
 * only this session has, and that it does not see. Other sessions do not see the tables at all.
 */
public final class TemporaryTables {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryTables.class);

  private final TemporaryTableSweeper sweeper;
  private final String prefix;

  /** The names that it has given, whether or not their tables are still there. */
  private final Set<String> names = new HashSet<>();

  /** Those of its tables that {@link #named} has met. */
  private final Set<Long> ids = new HashSet<>();

  public TemporaryTables(TemporaryTableSweeper sweeper) {
    this.sweeper = sweeper;
    prefix = sweeper.newPrefix();
  }

  public String storedName(String name) {
    sweeper.keep(prefix);
    names.add(name);
    return prefix + name;
  }

  public boolean wereMade() {
    return !names.isEmpty();
  }

  /** Whether a table that {@link #named} gave is one of these. */
  public boolean has(Table table) {
    return ids.contains(table.id());
  }

  /** The tables as the session names them. Names have no schema here, so none may mean two. */
  public Snapshot named(Snapshot stored) {
    return besideOthers(stored).withoutTemporary();
  }

  /** The same and other sessions' temporary tables, whose views hold what they read. */
  public Snapshot besideOthers(Snapshot stored) {
    if (names.isEmpty()) {
      return stored;
    }
    List<Table> own =
        stored.tables().stream()
            .filter(this::isOwn)
            .map(table -> table.named(table.name().substring(prefix.length())))
            .toList();
    own.forEach(table -> ids.add(table.id()));
    own.forEach(table -> requireNoNamesake(table.name(), stored));
    Stream<Table> others = stored.tables().stream().filter(table -> !isOwn(table));
    return new Snapshot(
        stored.version(), Stream.concat(own.stream(), others).toList(), stored.layout());
  }

  /**
   * Throws if a name that was written with the schema public would find a temporary table.
   *
   * @param visible the tables, as {@link #named} gives them
   */
  public void requireLasting(Set<String> inPublic, Supplier<Snapshot> visible) {
    for (String name : Sets.intersection(inPublic, names)) {
      if (visible.get().table(name).filter(this::has).isPresent()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "public."
                + name
                + " cannot be named while the session has a temporary table \""
                + name
                + "\"",
            "Leave out the schema, or drop the temporary table.",
            null);
      }
    }
  }

  /**
   * Any session's table, by its stored name or by {@code pg_temp_} and its id. A statement's names
   * are cut short, so the former may fit several.
   */
  public static Optional<Table> stored(String name, Snapshot stored) {
    List<Table> found =
        stored.tables().stream()
            .filter(Table::isTemporary)
            .filter(table -> cut(table.name()).equals(cut(name)) || byId(table).equals(name))
            .toList();
    if (found.size() > 1) {
      throw SqlException.unsupported(
          "a name that fits several temporary tables once it is cut short",
          found.stream()
              .map(table -> byId(table) + " for " + table.name())
              .collect(Collectors.joining(", ", "Write ", ".")));
    }
    return found.stream().findFirst();
  }

  private static Object cut(String name) {
    return TextFormat.parse(Type.NAME, name);
  }

  private static String byId(Table table) {
    return Table.TEMPORARY + table.id();
  }

  private static void requireNoNamesake(String name, Snapshot stored) {
    if (stored.table(name).isPresent()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a lasting table now has the name of this session's temporary table \"" + name + "\"",
          "Connect again, or rename the lasting table from another session.",
          null);
    }
  }

  public void dropAll() {
    if (!names.isEmpty()) {
      sweeper.drop(this::isOwn);
    }
  }

  /** At the session's end. What cannot be dropped now is swept up later. */
  public void close() {
    try {
      dropAll();
    } catch (SqlException e) {
      LOG.warn("the tables named {}* will be dropped later: {}", prefix, e.getMessage());
    } finally {
      sweeper.release(prefix);
    }
  }

  private boolean isOwn(Table table) {
    return table.name().startsWith(prefix);
  }
}
