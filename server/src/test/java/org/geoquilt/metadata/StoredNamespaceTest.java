package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.NamespaceUpgrade;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.metadata.version.SerialUpgrade;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;

/** How schemas and relations are stored, given their oids, and brought up from earlier formats. */
class StoredNamespaceTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog writer = new Catalog(ensemble.connect());

  private Snapshot commit(UnaryOperator<Namespace> change) {
    try (Lease lease = writer.openWrite()) {
      return writer.update(
          lease, base -> new CatalogChange(base.withNamespace(change.apply(base.namespace()))));
    }
  }

  private static Table table(long oid, String name, TableRule... rules) {
    return new Table(oid, name, List.of(new Column("id", Type.INTEGER)), List.of())
        .withRules(List.of(rules));
  }

  private static CatalogObject randomObject(long oid, Random random) {
    String name = oid + "_" + random.nextInt(3);
    if (oid % 10 == 0) {
      return new Schema(
          oid, name, "ann", Optional.of("gateway-1").filter(_ -> random.nextBoolean()));
    }
    Table table = table(oid, name);
    var element = new TableRule.PlainIndex.Element("lower ( id )", "desc");
    return table
        .withIdentity(new RelationIdentity(oid, random.nextInt(3), name, "bob"))
        .withColumns(
            table.columns(), table.columnIds().plusColumn().minusColumnAt(random.nextInt(2)))
        .withRules(
            List.of(
                new TableRule.Key(
                    "k" + oid, List.of("id"), false, random.nextBoolean(), 1000 + oid),
                new TableRule.PlainIndex(
                    "i" + oid, "gist", List.of(element), List.of("id"), "id > 0", 2000 + oid),
                new TableRule.View(
                    "TABLE t",
                    List.of(ViewSource.of(random.nextBoolean() ? null : "s", "t", table)),
                    true,
                    true)));
  }

  @Test
  void testEveryReaderSeesWhatWasCommittedAndNoChunkIsLeft() {
    Random random = new Random(1);
    Catalog follower = new Catalog(ensemble.connect());
    Instant before = Instant.EPOCH;
    for (int round = 0; round < 60; round++) {
      Namespace next = writer.latest().namespace();
      for (int step = random.nextInt(60); step >= 0; step--) {
        CatalogObject object = randomObject(1 + random.nextInt(600), random);
        next = random.nextInt(4) == 0 ? next.without(object) : next.with(object);
      }
      Namespace wanted = next;
      Snapshot committed = commit(_ -> wanted);
      assertThat(committed.committedAt()).isAfterOrEqualTo(before).isAfter(Instant.EPOCH);
      before = committed.committedAt();
      Snapshot read = (random.nextBoolean() ? follower : new Catalog(ensemble.connect())).latest();
      assertThat(read).isEqualTo(committed);
      assertThat(List.copyOf(read.namespace().relations()))
          .isEqualTo(List.copyOf(wanted.relations()));
    }
    commit(all -> all.replace(all.tables(), List.of()));
    writer.trimVersions(0);
    CatalogEntries entries = new CatalogEntries(ensemble.connect());
    VersionReader versions = new VersionReader(entries);
    assertThat(entries.numbers(CatalogEntries.CHUNKS))
        .containsExactlyInAnyOrderElementsOf(versions.load(versions.head().value()).chunkIds());
  }

  /** A list of all tables would take 8 bytes for each, and every version would hold one. */
  @Test
  void testCommitToOneOfManyTablesWritesLittle() {
    List<Table> tables =
        LongStream.rangeClosed(1, 5000).mapToObj(oid -> table(oid, "t" + oid)).toList();
    commit(all -> all.replace(List.of(), tables));
    commit(all -> all.with(tables.getFirst().counting(1, 0)));
    long before = ensemble.bytes();
    commit(all -> all.with(tables.getLast().counting(1, 0)));
    assertThat(ensemble.bytes() - before).isLessThan(tables.size());
  }

  @Test
  void testColumnsThatAViewBindsCountAgainstTheQuota() {
    ViewSource wide = new ViewSource(null, "t", 1, List.of("c".repeat(1 << 20)), List.of(1));
    Table view =
        table(2, "v", new TableRule.View("TABLE t", Collections.nCopies(17, wide), false, true));
    assertThatThrownBy(() -> commit(all -> all.with(view)))
        .hasMessageContaining("characters together");
  }

  @Test
  void testOidsDoNotGrowWithOtherIds() {
    writer.newIds(1L << 33);
    assertThat(writer.newOid()).isEqualTo(1);
    assertThat(new Catalog(ensemble.connect()).newOid()).isEqualTo(2);
  }

  @Test
  void testOidThatWrapsAroundIsNotShownLikeAnother() {
    long period = (1L << 32) - Oids.shown(0);
    commit(all -> all.with(table(2, "old")).with(table(period + 1, "recent")));
    assertThat(Oids.shown(period + 2)).isEqualTo(Oids.shown(2));
    assertThat(writer.newOid()).isEqualTo(period + 3);
  }

  private static TableRule.View earlierView(String query) {
    return new TableRule.View(query, List.of(), false, true);
  }

  private Namespace upgraded(Table... tables) {
    SerialUpgrade serials =
        new SerialUpgrade(new CatalogEntries(ensemble.connect()), writer::newId);
    return NamespaceUpgrade.apply(new Snapshot(1, List.of(tables), Layout.UNPLACED), serials)
        .namespace();
  }

  @Test
  void testUpgradeGivesKeysFreeNames() {
    TableRule.Key key = new TableRule.Key("t_pkey", List.of("id"), true);
    Namespace namespace = upgraded(table(1, "old", key), table(2, "t", key), table(3, "t_pkey1"));
    assertThat(namespace.relations())
        .extracting(Relation::name)
        .containsExactly("old", "t", "t_pkey1", "t_pkey", "t_pkey2");
  }

  @Test
  void testUpgradeDropsTemporaryTables() {
    assertThat(upgraded(table(1, "pg_temp_5eed_t"), table(2, "t")).tables())
        .extracting(Table::name)
        .containsExactly("t");
  }

  @Test
  void testUpgradeBindsViewsOnlyToWhatTheyRead() {
    Namespace namespace =
        upgraded(
            table(1, "tables"),
            table(2, "pg_class"),
            table(3, "reads", earlierView("SELECT 1 FROM tables , public . pg_class")),
            table(4, "with", earlierView("WITH tables AS ( SELECT 1 ) TABLE tables")),
            table(5, "system", earlierView("SELECT 1 FROM information_schema . tables , pg_class")),
            table(6, "broken", earlierView("SELECT FROM FROM tables")));
    assertThat(namespace.tables()).hasSize(6);
    assertThat(namespace.viewsOn(1)).extracting(Table::name).containsExactly("reads");
    assertThat(namespace.viewsOn(2)).extracting(Table::name).containsExactly("reads");
  }
}
