package org.geoquilt.metadata.version;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Shadow paging for a version that is too large for one transaction of the store, as a restore's
 * may be: some of its chunks are written before it. Nothing names them until its root is there, so
 * it still appears at once. Each batch has a note, which goes with the version's own transaction;
 * so if the writer dies in between, {@link #sweep} finds what is left.
 */
public final class EarlyChunks {
  /** Leaves room in a transaction for all that is not a chunk. */
  private static final long BYTES_A_TRANSACTION = 12 << 20;

  private static final int BYTES_AN_OPERATION = 192;

  private static final String NOTE = "early-";

  private final CatalogEntries entries;
  private final List<List<StoreOperation>> batches = new ArrayList<>();
  private final List<StoreOperation> rest = new ArrayList<>();

  /** Divides the operations that store a version. Usually none need go early. */
  EarlyChunks(CatalogEntries entries, long version, List<StoreOperation> operations) {
    this.entries = entries;
    List<StoreOperation> chunks = new ArrayList<>();
    long bytes = 0;
    for (StoreOperation operation : operations) {
      if (operation instanceof StoreOperation.Create(String path, byte[] data, boolean _)
          && path.startsWith(CatalogEntries.CHUNKS)) {
        if (bytes > 0 && bytes + data.length > BYTES_A_TRANSACTION) {
          addBatch(version, chunks);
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

  private void addBatch(long version, List<StoreOperation> chunks) {
    List<String> paths = chunks.stream().map(StoreOperation::path).toList();
    String note = CatalogEntries.path(CatalogEntries.NOTES, NOTE + UUID.randomUUID());
    CatalogProto.EarlyBatch listing =
        CatalogProto.EarlyBatch.newBuilder().setVersion(version).addAllPaths(paths).build();
    List<StoreOperation> batch = new ArrayList<>(chunks);
    batch.add(new StoreOperation.Create(note, CatalogEntries.encode(listing), false));
    batches.add(batch);
    rest.add(deletion(note));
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
      entries.apply(batch.stream().map(StoreOperation::path).map(EarlyChunks::deletion).toList());
    }
  }

  /** Deletes the batches of versions whose numbers other writers have taken. */
  public static void sweep(CatalogEntries entries, long head) {
    for (String name : entries.store().list(CatalogEntries.NOTES)) {
      String note = CatalogEntries.path(CatalogEntries.NOTES, name);
      if (name.startsWith(NOTE)) {
        // The note goes in the same transaction, which is refused if its version has appeared.
        entries
            .value(note, CatalogProto.EarlyBatch.parser())
            .filter(batch -> batch.getVersion() <= head)
            .map(batch -> Stream.concat(batch.getPathsList().stream(), Stream.of(note)))
            .ifPresent(paths -> entries.apply(paths.map(EarlyChunks::deletion).toList()));
      }
    }
  }

  private static StoreOperation deletion(String path) {
    return new StoreOperation.Delete(path, StoreOperation.ANY);
  }
}
