package org.geoquilt.metadata;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * An idempotent migration: rewrites a catalog of release 0.1 in the present format, in place. Each
 * entry says which format it has and is replaced by compare-and-set, so any number of coordinators
 * may run this at once, and it may be killed and begun again at any point.
 *
 * <ol>
 *   <li>It waits until no node is up. Ours join only after the last step, so those run 0.1.
 *   <li>The head and the id counter go first. From then on, 0.1 can neither start, read nor write.
 *   <li>All other entries follow, a batch at a time.
 *   <li>The identity goes last, and says that it is done.
 * </ol>
 */
record CatalogMigration(CatalogEntries entries) {
  private static final int ENTRIES_PER_BATCH = 100;

  /** Fails with 58000 until the catalog has been migrated. */
  void requireDone() {
    if (isLegacy(CatalogEntries.TOP)) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "the catalog is still that of release 0.1. To upgrade it, stop every node, and then start"
              + " them with this release");
    }
  }

  /** The members that keep it from starting. */
  List<String> obstacles() {
    return isLegacy(CatalogEntries.HEAD) ? entries.store().list(CatalogEntries.ALIVE) : List.of();
  }

  /** Does what is left of it, if anything is. Fails with 58000 while there are obstacles. */
  void run() {
    if (!isLegacy(CatalogEntries.TOP)) {
      return;
    } else if (!obstacles().isEmpty()) {
      requireDone();
    }
    rewrite(List.of(CatalogEntries.HEAD, CatalogEntries.IDS, CatalogEntries.CONTROLLER));
    for (String directory : CatalogEntries.DIRECTORIES) {
      List<String> names = entries.store().list(directory);
      Lists.partition(
              Lists.transform(names, name -> CatalogEntries.path(directory, name)),
              ENTRIES_PER_BATCH)
          .forEach(this::rewrite);
    }
    rewrite(List.of(CatalogEntries.TOP));
  }

  private void rewrite(List<String> paths) {
    CatalogEntries.retryUntil(
        () -> {
          List<StoreOperation> operations =
              paths.stream().flatMap(path -> replacement(path).stream()).toList();
          return operations.isEmpty() || entries.apply(operations);
        });
  }

  private Optional<StoreOperation> replacement(String path) {
    return legacy(path)
        .map(
            old ->
                new StoreOperation.Replace(
                    path, EntryFormat.upgraded(path, old.data()), old.revision()));
  }

  private boolean isLegacy(String path) {
    return legacy(path).isPresent();
  }

  private Optional<MetadataStore.Entry> legacy(String path) {
    return entries.store().read(path).filter(entry -> EntryFormat.isLegacy(entry.data()));
  }
}
