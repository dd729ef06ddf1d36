package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.Test;

class SlowReaderTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog writer = new Catalog(ensemble.connect());
  private final long table = writer.newId();

  @Test
  void testLatestVersionIsReadThoughCleaningOvertakesEveryRead() {
    redefineAndClean();
    MemoryEnsemble.Client connection = ensemble.connect();
    connection.setBeforeRead(
        path -> {
          if (path.startsWith(CatalogEntries.CHUNKS)) {
            redefineAndClean();
          }
        });

    assertThat(new Catalog(connection).latest().table(table)).isPresent();
  }

  private void redefineAndClean() {
    List<Column> columns = List.of(new Column("c" + writer.newId(), Type.BIGINT));
    Table next = new Table(table, "t", columns, List.of());
    writer.commit(
        writer.openWrite(),
        LoadRequest.UNLABELLED,
        head -> new CatalogChange(head.withTable(next)));
    writer.trimVersions(0);
  }
}
