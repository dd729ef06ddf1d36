package org.geoquilt.metadata.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreCopy;
import org.geoquilt.node.StoredRelease;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration either ends, or is refused while release 0.1 can still open the catalog. */
class LargeMigrationTest {
  private Map<String, MetadataStore.Entry> stored;

  @BeforeEach
  void read(@TempDir Path directory) throws IOException {
    StoredRelease.FIRST.unpackInto(directory);
    stored = StoreCopy.read(directory.resolve("coordinator-1/zookeeper"), CatalogEntries.TOP);
    stored.keySet().removeIf(path -> path.startsWith(CatalogEntries.ALIVE + "/"));
  }

  /** An entry of release 0.1 that is one long text. */
  private static byte[] legacy(int length) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.writeFixed32NoTag(0x790F4FC3);
    out.writeRawBytes(new byte[] {1, 0});
    out.writeStringNoTag("x".repeat(length));
    out.writeRawByte(0);
    out.flush();
    return bytes.toByteArray();
  }

  private void addChunk(int id, byte[] data) {
    stored.put(CatalogEntries.path(CatalogEntries.CHUNKS, id), new MetadataStore.Entry(data, 0, 0));
  }

  private void migrateTheHead() {
    stored.compute(
        CatalogEntries.HEAD,
        (path, old) -> new MetadataStore.Entry(EntryFormat.upgraded(path, old.data()), 0, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longEntriesTakeSeveralTransactions(boolean wasBegun) throws IOException {
    byte[] entry = legacy(500_000);
    for (int id = 10_000; id < 10_070; id++) {
      addChunk(id, entry);
    }
    if (wasBegun) {
      migrateTheHead();
    }
    MemoryEnsemble ensemble = new MemoryEnsemble(stored);

    new Catalog(ensemble.connect()).create();

    assertThat(ensemble.entries().values()).noneMatch(each -> EntryFormat.isLegacy(each.data()));
  }

  private void assertRefusedUnchanged(String reason) {
    MemoryEnsemble ensemble = new MemoryEnsemble(stored);
    assertThatThrownBy(new Catalog(ensemble.connect())::create).hasMessageContaining(reason);
    assertThat(ensemble.entries().equals(stored)).as("nothing is changed").isTrue();
  }

  @Test
  void anEntryThatNoTransactionHoldsIsRefusedFirst() throws IOException {
    addChunk(1, legacy(16 << 20));
    assertRefusedUnchanged("16 MiB");
  }

  @Test
  void aDamagedEntryIsRefusedFirst() throws IOException {
    byte[] entry = legacy(10);
    entry[Integer.BYTES] = 0;
    addChunk(1, entry);
    assertRefusedUnchanged("damaged");
  }

  @Test
  void pastThePointOfNoReturnSuchAnEntryIsLeftAsItIs() throws IOException {
    addChunk(1, legacy(16 << 20));
    migrateTheHead();
    Catalog catalog = new Catalog(new MemoryEnsemble(stored).connect());

    catalog.create();

    assertThat(catalog.lineage()).isPresent();
  }
}
