package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Deletes old versions. Many go in one transaction, since one for each would double the
 * transactions of a feed, and its commits and pins would wait behind them.
 */
public record VersionTrimmer(CatalogEntries entries, VersionReader versions) {
  private static final int VERSIONS_AT_ONCE = 24;

  /** A transaction ends once it has so many steps, so that no commit waits long behind it. */
  private static final int AMPLE_STEPS = 256;

  /**
   * Deletes the versions before a limit that are not pinned, oldest first, and the chunks that only
   * they use. It stops if another node is doing the same.
   *
   * @param oldestOpen the oldest snapshot of any transaction. After it, the first and the last
   *     version of each layout stay, since the transaction may have sent its rows by any of them
   */
  public void forgetBefore(long limit, LongPredicate pinned, long oldestOpen) {
    List<Long> numbers = entries.numbers(CatalogEntries.VERSIONS);
    int end = Math.min(numbers.size() - 1, (int) numbers.stream().filter(n -> n < limit).count());
    CatalogProto.Root kept = null;
    List<StoreOperation> steps = new ArrayList<>();
    for (int from = 0; from < end; from += VERSIONS_AT_ONCE) {
      List<Long> wanted = numbers.subList(from, Math.min(end, from + VERSIONS_AT_ONCE) + 1);
      List<CatalogProto.Root> roots =
          entries.values(
              Lists.transform(wanted, VersionTrimmer::pathOf), CatalogProto.Root.parser());
      if (roots.size() < wanted.size()) {
        return;
      }
      for (int at = 0; at + 1 < roots.size(); at++) {
        CatalogProto.Root root = roots.get(at);
        CatalogProto.Root next = roots.get(at + 1);
        if (pinned.test(root.getVersion())
            || (kept != null
                && root.getVersion() > oldestOpen
                && (kept.getLayout() != root.getLayout()
                    || root.getLayout() != next.getLayout()))) {
          kept = root;
        } else {
          steps.addAll(deletion(kept, root, next));
        }
        if ((steps.size() >= AMPLE_STEPS || at + 2 == roots.size()) && !tryApply(steps)) {
          return;
        }
      }
    }
  }

  private boolean tryApply(List<StoreOperation> steps) {
    boolean applied = steps.isEmpty() || entries.apply(List.copyOf(steps));
    steps.clear();
    return applied;
  }

  /**
   * A chunk is used by versions in a row, so by no other if by neither neighbour. Those must still
   * be there, or two who each deleted one would both leave a chunk to the other.
   */
  private List<StoreOperation> deletion(
      CatalogProto.Root before, CatalogProto.Root root, CatalogProto.Root after) {
    Set<Long> chunks = new HashSet<>(after.getDroppedList());
    if (after.getVersion() != root.getVersion() + 1) {
      chunks = new HashSet<>(Sets.difference(chunksOf(root), chunksOf(after)));
    }
    List<StoreOperation> operations = new ArrayList<>();
    if (before != null) {
      chunks.removeAll(chunksOf(before));
      operations.add(new StoreOperation.Check(pathOf(before.getVersion()), StoreOperation.ANY));
    }
    operations.add(new StoreOperation.Check(pathOf(after.getVersion()), StoreOperation.ANY));
    operations.add(new StoreOperation.Delete(pathOf(root.getVersion()), StoreOperation.ANY));
    for (long chunk : chunks) {
      operations.add(
          new StoreOperation.Delete(
              CatalogEntries.path(CatalogEntries.CHUNKS, chunk), StoreOperation.ANY));
    }
    return operations;
  }

  private Set<Long> chunksOf(CatalogProto.Root root) {
    return versions.load(root).chunkIds();
  }

  private static String pathOf(long version) {
    return CatalogEntries.path(CatalogEntries.VERSIONS, version);
  }
}
