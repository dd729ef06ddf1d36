package org.geoquilt.metadata;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Shadow paging for a version that is too large for one transaction of the store, as a restore's
 * may be: some of its chunks are written before it. Nothing names them until its root is there, so
 * it still appears at once. If the writer dies in between, they stay as garbage.
 */
final class EarlyChunks {
  /** Leaves room in a transaction for all that is not a chunk. */
  private static final long BYTES_A_TRANSACTION = 12 << 20;

  private static final int BYTES_AN_OPERATION = 128;

  private final CatalogEntries entries;
  private final List<List<StoreOperation>> batches = new ArrayList<>();
  private final List<StoreOperation> rest = new ArrayList<>();

  /** Divides the operations that store a version. Usually none need go early. */
  EarlyChunks(CatalogEntries entries, List<StoreOperation> operations) {
    this.entries = entries;
    List<StoreOperation> chunks = new ArrayList<>();
    long bytes = 0;
    for (StoreOperation operation : operations) {
      if (operation instanceof StoreOperation.Create(String path, byte[] data, boolean _)
          && path.startsWith(CatalogEntries.CHUNKS)) {
        if (bytes > 0 && bytes + data.length > BYTES_A_TRANSACTION) {
          batches.add(List.copyOf(chunks));
          chunks.clear();
          bytes = 0;
        }
        chunks.add(operation);
        bytes += BYTES_AN_OPERATION + data.length;
      } else {
        rest.add(operation);
      }
    }
    rest.addAll(0, chunks);
  }

  /** What is left for the version's own transaction. */
  List<StoreOperation> rest() {
    return rest;
  }

  /** Chunks have random names, so a batch is refused only if an earlier copy of it was applied. */
  void write() {
    for (List<StoreOperation> batch : batches) {
      CatalogEntries.retryUntil(
          () -> entries.store().apply(batch) != MetadataStore.Outcome.UNKNOWN);
    }
  }

  /** Only when the version is certain never to appear. */
  void discard() {
    for (List<StoreOperation> batch : batches) {
      entries.apply(
          batch.stream()
              .<StoreOperation>map(
                  chunk -> new StoreOperation.Delete(chunk.path(), StoreOperation.ANY))
              .toList());
    }
  }
}
