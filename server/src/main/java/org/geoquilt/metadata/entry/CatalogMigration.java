package org.geoquilt.metadata.entry;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;

/**
 * An idempotent migration: brings a catalog of an earlier format into the present format, in place.
 * Each entry says which format it has and is replaced by compare-and-set, so any number of
 * coordinators may run this at once, and it may be killed and begun again at any point.
 *
 * <ol>
 *   <li>It waits until no node is up. Ours join only after the last step, so any that is up runs an
 *       earlier release.
 *   <li>It reads every entry, and refuses while that release can still start if one cannot be
 *       rewritten.
 *   <li>The head and the id counter go first. From then on, no earlier release can start, read or
 *       write.
 *   <li>All other entries of format 1 follow, a batch at a time. Those of later formats are read as
 *       they are.
 *   <li>One commit adds the version that {@code NamespaceUpgrade} makes of the head.
 *   <li>The identity goes last, and says that it is done.
 * </ol>
 */
public record CatalogMigration(CatalogEntries entries) {
  /** The entries without which an earlier release can do nothing. */
  private static final List<String> FENCES =
      List.of(CatalogEntries.HEAD, CatalogEntries.IDS, CatalogEntries.CONTROLLER);

  private static final int ENTRIES_PER_BATCH = 100;
  private static final int BYTES_PER_BATCH = 1 << 20;

  /** What one transaction can write, less room for a path. */
  private static final int MOST_ENTRY_BYTES = ZooKeeperStore.MAX_TRANSACTION_BYTES - (4 << 10);

  /** Fails with 58000 until the catalog has been migrated. */
  public void requireDone() {
    if (isEarlier(CatalogEntries.TOP)) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "the catalog is still that of an earlier release. To upgrade it, stop every node, and then"
              + " start them with this release");
    }
  }

  /** The members that keep it from starting. */
  public List<String> obstacles() {
    return isEarlier(CatalogEntries.HEAD) ? entries.store().list(CatalogEntries.ALIVE) : List.of();
  }

  /** Does what is left of it, if anything is. Fails with 58000 while there are obstacles. */
  public void run(Runnable upgradeNamespace) {
    if (!isEarlier(CatalogEntries.TOP)) {
      return;
    } else if (!obstacles().isEmpty()) {
      requireDone();
    }
    if (isEarlier(CatalogEntries.HEAD)) {
      requireRewritable(CatalogEntries.TOP);
      FENCES.forEach(this::requireRewritable);
      CatalogEntries.DIRECTORIES.forEach(each -> pathsIn(each).forEach(this::requireRewritable));
    }
    rewrite(FENCES);
    CatalogEntries.DIRECTORIES.forEach(each -> rewrite(pathsIn(each)));
    upgradeNamespace.run();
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
    return outdated(path)
        .map(
            old ->
                new StoreOperation.Replace(
                    path, EntryFormat.inPresentFormat(path, old.data()), old.revision()));
  }

  private boolean isEarlier(String path) {
    return outdated(path).isPresent();
  }

  /** The entry, if it has yet to be rewritten. */
  private Optional<MetadataStore.Entry> outdated(String path) {
    boolean marksFormat = FENCES.contains(path) || path.equals(CatalogEntries.TOP);
    return entries
        .store()
        .read(path)
        .filter(
            entry ->
                marksFormat
                    ? EntryFormat.isEarlier(entry.data())
                    : EntryFormat.isLegacy(entry.data()));
  }
}
