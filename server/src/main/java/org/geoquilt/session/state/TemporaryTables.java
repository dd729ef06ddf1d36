package org.geoquilt.session.state;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.SnapshotPin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Temporary tables by name mangling: they are ordinary tables whose names start with a prefix that
 * only this session has, and that it does not see.
 */
public final class TemporaryTables {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryTables.class);

  private final String prefix =
      Table.TEMPORARY + Long.toHexString(ThreadLocalRandom.current().nextLong()) + "_";
  private boolean used;

  public String storedName(String name) {
    used = true;
    return prefix + name;
  }

  /** The tables as the session names them. Names have no schema here, so none may mean two. */
  public Snapshot named(Snapshot stored) {
    if (!used) {
      return stored;
    }
    List<Table> own =
        stored.tables().stream()
            .filter(this::isOwn)
            .map(table -> table.named(table.name().substring(prefix.length())))
            .toList();
    own.forEach(table -> requireNoNamesake(table.name(), stored));
    Stream<Table> others = stored.tables().stream().filter(table -> !isOwn(table));
    return new Snapshot(
        stored.version(), Stream.concat(own.stream(), others).toList(), stored.layout());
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

  public void dropAll(GatewayServices services) {
    if (!used) {
      return;
    }
    try (SnapshotPin pin = services.catalog().pin();
        Load load = services.loader().begin(pin.snapshot(), null)) {
      pin.snapshot().tables().stream().filter(this::isOwn).forEach(table -> load.drop(table.id()));
      load.commit(null);
    } catch (SqlException e) {
      LOG.warn("the tables named {}* are left for DROP TABLE: {}", prefix, e.getMessage());
    }
  }

  private boolean isOwn(Table table) {
    return table.name().startsWith(prefix);
  }
}
