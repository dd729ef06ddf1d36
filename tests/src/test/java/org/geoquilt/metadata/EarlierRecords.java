package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/** For loads of which the stored releases have no example. */
public final class EarlierRecords {
  private EarlierRecords() {}

  /** Leaves of a label's record what release 0.1 would have kept. */
  public static void keepOnlyTheCount(MetadataStore store, String label) {
    CatalogEntries entries = new CatalogEntries(store);
    String path = CatalogEntries.escapedPath(CatalogEntries.LABELS, label);
    CatalogEntries.retryUntil(entries::catchUp);
    CatalogProto.Load load = entries.value(path, CatalogProto.Load.parser()).orElseThrow();
    byte[] data =
        CatalogEntries.encode(
            load.toBuilder()
                .clearSignature()
                .clearTableIds()
                .clearTablesState()
                .clearRowsLeft()
                .build());
    assertThat(entries.apply(List.of(new StoreOperation.Replace(path, data, StoreOperation.ANY))))
        .isTrue();
  }
}
