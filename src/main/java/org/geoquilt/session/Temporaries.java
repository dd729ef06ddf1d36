package org.geoquilt.session;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.geoquilt.catalog.Pin;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.load.Load;
import org.geoquilt.data.SqlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session's temporary tables. They are ordinary tables whose names start with a prefix that only
 * this session has, and that it does not see.
 */
final class Temporaries {
  private static final Logger LOG = LoggerFactory.getLogger(Temporaries.class);

  private final String prefix =
      Table.TEMPORARY + Long.toHexString(ThreadLocalRandom.current().nextLong()) + "_";
  private boolean used;

  String storedName(String name) {
    used = true;
    return prefix + name;
  }

  boolean has(Table table, List<Table> stored) {
    return stored.stream().anyMatch(each -> each.id() == table.id() && isOwn(each));
  }

  /** The tables as the session names them. Its own come first, and so hide others of their name. */
  Snapshot named(Snapshot stored) {
    if (!used) {
      return stored;
    }
    Stream<Table> own =
        stored.tables().stream()
            .filter(this::isOwn)
            .map(table -> table.named(table.name().substring(prefix.length())));
    Stream<Table> others = stored.tables().stream().filter(table -> !isOwn(table));
    return new Snapshot(stored.version(), Stream.concat(own, others).toList(), stored.layout());
  }

  void dropAll(Services services) {
    if (!used) {
      return;
    }
    try (Pin pin = services.catalog().pin();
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
