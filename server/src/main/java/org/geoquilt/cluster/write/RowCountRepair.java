package org.geoquilt.cluster.write;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.cluster.write.search.RowSearch;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.version.CatalogChange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects the catalog's counts of rows, which earlier releases could leave too high. After an
 * upgrade the gateways count every table beside their other work, until one has found all counts
 * right. A note in the catalog then says so for good. For one thread at a time.
 */
public final class RowCountRepair {
  public static final Duration PAUSE = Duration.ofSeconds(2);

  /** The name of the note, which is 1 once every count is right. */
  public static final String PROVED = "row-counts-proved";

  private static final Logger LOG = LoggerFactory.getLogger(RowCountRepair.class);

  private final Catalog catalog;
  private final LoadFactory loads;
  private final LoadQueries queries;

  /** The ids of the tables that were found right, which a round after a failure can skip. */
  private final Set<Long> right = new HashSet<>();

  private boolean done;

  public RowCountRepair(Catalog catalog, LoadFactory loads, LoadQueries queries) {
    this.catalog = catalog;
    this.loads = loads;
    this.queries = queries;
  }

  /** Returns whether there is anything to count. It runs no query. */
  public boolean isNeeded() {
    done = done || catalog.note(PROVED).orElse(0L) == 1;
    if (!done && withRows(catalog.latest()).isEmpty()) {
      finish();
    }
    return !done;
  }

  /** Counts the tables of one version, and corrects those that are wrong. */
  public void run() {
    if (!isNeeded()) {
      return;
    }
    boolean allRight = true;
    try (SnapshotPin pin = catalog.pin()) {
      for (Table table : withRows(pin.snapshot())) {
        long excess =
            right.contains(table.id())
                ? 0
                : table.rows() - RowSearch.count(table, pin.snapshot(), queries);
        if (excess != 0) {
          allRight = false;
          // It may have been appended to one of those meanwhile, which then has its error.
          right.clear();
          correct(table, excess);
        } else if (allRight) {
          right.add(table.id());
        }
      }
    }
    if (allRight) {
      finish();
    }
  }

  private static List<Table> withRows(Snapshot snapshot) {
    return snapshot.tables().stream().filter(table -> !table.log().isEmpty()).toList();
  }

  /**
   * Later loads keep the error as it is, but a truncation ends it. The label lets only one gateway
   * subtract it. That counts as a deletion, so no open transaction takes the table for unchanged.
   */
  private void correct(Table seen, long excess) {
    loads.commit(
        LoadRequest.of("geoquilt:recount:%d:%d".formatted(seen.id(), excess)),
        head ->
            new CatalogChange(
                head.table(seen.id())
                    .filter(now -> now.log().floor() == seen.log().floor())
                    .map(now -> now.withCommitted(now.committed().withCount(now.rows() - excess)))
                    .map(now -> head.withTable(now.counting(1, 0)))
                    .orElse(head)));
    LOG.info("corrected the count of table {} by {} rows", seen.id(), -excess);
  }

  private void finish() {
    catalog.putNote(PROVED, 1);
    done = true;
  }
}
