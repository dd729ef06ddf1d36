package org.geoquilt.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;

/**
 * An idempotent migration: rewrites a catalog of release 0.1 in the present format, in place. Each
 * entry says which format it has and is replaced by compare-and-set, so any number of coordinators
 * may run this at once, and it may be killed and begun again at any point.
 *
 * <ol>
 *   <li>It waits until no node is up. Ours join only after the last step, so those run 0.1.
 *   <li>It reads every entry, and refuses while 0.1 can still start if one cannot be rewritten.
 *   <li>The head and the id counter go first. From then on, 0.1 can neither start, read nor write.
 *   <li>All other entries follow, a batch at a time.
 *   <li>The identity goes last, and says that it is done.
 * </ol>
 */
record CatalogMigration(CatalogEntries entries) {
  private static final int ENTRIES_PER_BATCH = 100;
  private static final int BYTES_PER_BATCH = 1 << 20;

  /** What one transaction can write, less room for a path. */
  private static final int MOST_ENTRY_BYTES = ZooKeeperStore.MAX_TRANSACTION_BYTES - (4 << 10);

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
    List<String> first =
        List.of(CatalogEntries.HEAD, CatalogEntries.IDS, CatalogEntries.CONTROLLER);
    if (isLegacy(CatalogEntries.HEAD)) {
      requireRewritable(CatalogEntries.TOP);
      first.forEach(this::requireRewritable);
      CatalogEntries.DIRECTORIES.forEach(each -> pathsIn(each).forEach(this::requireRewritable));
    }
    rewrite(first);
    CatalogEntries.DIRECTORIES.forEach(each -> rewrite(pathsIn(each)));
    rewrite(List.of(CatalogEntries.TOP));
  }

  private List<String> pathsIn(String directory) {
    return entries.store().list(directory).stream()
        .map(name -> CatalogEntries.path(directory, name))
        .toList();
  }

  private void requireRewritable(String path) {
    if (replacement(path).filter(CatalogMigration::isTooLarge).isPresent()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the catalog cannot be upgraded, because " + path + " would take over 16 MiB",
          "Nothing was changed. Shorten the longest definitions with release 0.1, and try again.",
          null);
    }
  }

  private static boolean isTooLarge(StoreOperation.Replace replacement) {
    return replacement.data().length > MOST_ENTRY_BYTES;
  }

  private void rewrite(List<String> paths) {
    for (int done = 0; done < paths.size(); ) {
      List<String> left = paths.subList(done, paths.size());
      done += CatalogEntries.retry(() -> tryBatch(left));
    }
  }

  /**
   * How many of the first entries one transaction has dealt with. One that is too large can only be
   * left from a migration that did not look first, and is read as it is.
   */
  private Optional<Integer> tryBatch(List<String> paths) {
    List<StoreOperation> operations = new ArrayList<>();
    long bytes = 0;
    int taken = 0;
    for (; taken < Math.min(paths.size(), ENTRIES_PER_BATCH); taken++) {
      Optional<StoreOperation.Replace> next =
          replacement(paths.get(taken)).filter(each -> !isTooLarge(each));
      bytes += next.map(each -> each.data().length).orElse(0);
      if (bytes > BYTES_PER_BATCH && !operations.isEmpty()) {
        break;
      }
      next.ifPresent(operations::add);
    }
    return operations.isEmpty() || entries.apply(operations)
        ? Optional.of(taken)
        : Optional.empty();
  }

  private Optional<StoreOperation.Replace> replacement(String path) {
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
