package org.geoquilt.metadata.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.KnownBug;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.operator.write.GivenValues;
import org.junit.jupiter.api.Test;

class SerialUpgradeTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog catalog = new Catalog(ensemble.connect());
  private final CatalogEntries entries = new CatalogEntries(ensemble.connect());

  private static Table serial(long id, String name, TableRule... rules) {
    Column column = new Column("id", Type.INTEGER, List.of(), true, true);
    return new Table(id, name, List.of(column), List.of()).withRules(List.of(rules));
  }

  private void count(long counter, long last) {
    entries.put(
        CatalogEntries.path(CatalogEntries.SEQUENCES, counter), CatalogEntries.scalar(last));
  }

  /** Each sequence of the upgraded tables, with its next number and whether it has an owner. */
  private List<String> upgraded(Table... tables) {
    Namespace old = Namespace.EMPTY.replace(List.of(), List.of(tables));
    return new SerialUpgrade(entries, catalog::newId)
        .apply(old, new AtomicLong(1000)::getAndIncrement).sequences().stream()
            .map(
                each ->
                    each.name()
                        + " "
                        + catalog.sequences().draw(each, 1, GivenValues.NONE).numbers().first()
                        + " "
                        + each.ownedBy().isPresent())
            .toList();
  }

  @Test
  void testRecordedNameAndCounterComeBeforeTheUsualOnes() {
    count(101, 5);
    count(77, 40);
    assertThat(
            upgraded(
                serial(101, "log"),
                serial(102, "archive", new TableRule.EarlierSerial("log_id_seq", false, 77))))
        .containsExactly("log_id_seq 41 false", "log_id_seq1 6 true");
  }

  @Test
  void testSequenceGivesWayToATableOfItsName() {
    assertThat(upgraded(serial(101, "t"), new Table(102, "t_id_seq", List.of(), List.of())))
        .containsExactly("t_id_seq1 1 true");
  }

  @Test
  void testKeptNumberBecomesASequence() {
    CatalogProto.KeptSequences.Builder kept = CatalogProto.KeptSequences.newBuilder();
    kept.addEntriesBuilder().setName("gone_id_seq").setLast(9);
    entries.put(CatalogEntries.escapedPath(CatalogEntries.NOTES, "sequences"), kept.build());
    assertThat(upgraded()).containsExactly("gone_id_seq 10 false");
  }

  @Test
  @KnownBug(name = "serial-of-0.2-leaves-an-unowned-sequence", failsWith = "t_id_seq 10 false")
  void testColumnThatLostItsDefaultStillOwnsItsSequence() {
    CatalogProto.KeptSequences.Builder kept = CatalogProto.KeptSequences.newBuilder();
    kept.addEntriesBuilder().setName("t_id_seq").setLast(9);
    entries.put(CatalogEntries.escapedPath(CatalogEntries.NOTES, "sequences"), kept.build());
    Column plain = new Column("id", Type.INTEGER, List.of(), true, false);

    assertThat(upgraded(new Table(101, "t", List.of(plain), List.of())))
        .containsExactly("t_id_seq 10 true");
  }
}
