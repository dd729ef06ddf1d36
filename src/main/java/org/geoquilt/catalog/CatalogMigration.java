package org.geoquilt.catalog;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.ledger.Ledger;
import org.geoquilt.catalog.ledger.Step;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/**
 * Rewrites a catalog of release 0.1 in the present format, in place. Each entry says which format
 * it has and is replaced by compare-and-set, so any number of coordinators may run this at once,
 * and it may be killed and begun again at any point.
 *
 * <ol>
 *   <li>It waits until no node is up. Ours join only after the last step, so those run 0.1.
 *   <li>The head and the id counter go first. From then on, 0.1 can neither start, read nor write.
 *   <li>All other entries follow, a batch at a time.
 *   <li>The identity goes last, and says that it is done.
 * </ol>
 */
record CatalogMigration(Entries entries) {
  private static final int ENTRIES_PER_BATCH = 100;

  /** Fails with 58000 until the catalog has been migrated. */
  void requireDone() {
    if (isLegacy(Entries.TOP)) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "the catalog is still that of release 0.1. To upgrade it, stop every node, and then start"
              + " them with this release");
    }
  }

  /** The members that keep it from starting. */
  List<String> obstacles() {
    return isLegacy(Entries.HEAD) ? entries.ledger().list(Entries.ALIVE) : List.of();
  }

  /** Does what is left of it, if anything is. Fails with 58000 while there are obstacles. */
  void run() {
    if (!isLegacy(Entries.TOP)) {
      return;
    } else if (!obstacles().isEmpty()) {
      requireDone();
    }
    rewrite(List.of(Entries.HEAD, Entries.IDS, Entries.CONTROLLER));
    for (String directory : Entries.DIRECTORIES) {
      List<String> names = entries.ledger().list(directory);
      Lists.partition(
              Lists.transform(names, name -> Entries.path(directory, name)), ENTRIES_PER_BATCH)
          .forEach(this::rewrite);
    }
    rewrite(List.of(Entries.TOP));
  }

  private void rewrite(List<String> paths) {
    Entries.insist(
        () -> {
          List<Step> steps = paths.stream().flatMap(path -> replacement(path).stream()).toList();
          return steps.isEmpty() || entries.apply(steps);
        });
  }

  private Optional<Step> replacement(String path) {
    return legacy(path)
        .map(old -> new Step.Replace(path, EntryFormat.upgraded(path, old.data()), old.revision()));
  }

  private boolean isLegacy(String path) {
    return legacy(path).isPresent();
  }

  private Optional<Ledger.Entry> legacy(String path) {
    return entries.ledger().read(path).filter(entry -> EntryFormat.isLegacy(entry.data()));
  }
}
