package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 kept history, but did not record who could read what at each version. */
class UpgradedPastTest {
  /** The fields of a root that this release knew. */
  private static final Set<Integer> KNOWN_FIELDS = Set.of(1, 2, 3, 4, 5, 6, 7, 15, 20);

  /** Leaves the catalog without the revisions of grants since a version, and with an old head. */
  private static void rewriteAsEarlierRelease(TestCluster cluster, long version) {
    Catalog catalog = cluster.catalog();
    try (Lease lease = catalog.openWrite()) {
      catalog.update(
          lease,
          head ->
              new CatalogChange(
                  head.withHistory(
                      head.history()
                          .withRevisions(
                              head.history().revisions().stream()
                                  .filter(each -> each.version() <= version)
                                  .toList()))));
    }
    try (ZooKeeperStore store =
        new ZooKeeperStore(
            cluster.ensemble().server(1), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty())) {
      CatalogEntries entries = new CatalogEntries(store);
      var root =
          entries.value(CatalogEntries.HEAD, CatalogProto.Root.parser()).orElseThrow().toBuilder();
      CatalogProto.Root.getDescriptor().getFields().stream()
          .filter(field -> !KNOWN_FIELDS.contains(field.getNumber()))
          .forEach(root::clearField);
      entries.put(CatalogEntries.HEAD, root.build());
      entries.put(CatalogEntries.path(CatalogEntries.VERSIONS, root.getVersion()), root.build());
    }
    cluster.kill("coordinator-1");
    cluster.start("coordinator-1");
  }

  @Test
  void testRowThatWasDeletedBeforeTheUpgradeIsOnlyForTheOwner() throws SQLException {
    try (TestCluster cluster = new TestCluster(1)) {
      try (SqlClient sql = new SqlClient(cluster.connect())) {
        sql.run("CREATE ROLE ann");
        sql.run(
            "CREATE TABLE nests (species) AS VALUES ('crow'), ('eagle'); CREATE TABLE still AS SELECT 1");
        sql.run("CALL system.create_snapshot('spring')");
        sql.run("DELETE FROM nests WHERE species = 'eagle'");
        long version = Long.parseLong(sql.run("TABLE system.snapshot").getFirst());
        sql.run("GRANT SELECT ON nests, still TO ann");
        rewriteAsEarlierRelease(cluster, version);
      }
      try (SqlClient sql = new SqlClient(cluster.connect());
          SqlClient ann = new SqlClient(cluster.connect())) {
        ann.run("SET ROLE ann; SET geoquilt.as_of = 'spring'");
        assertThat(ann.failure("TABLE nests")).isEqualTo("42501");
        sql.run("CALL system.create_snapshot('summer')");
        sql.run("DELETE FROM nests; SET geoquilt.as_of = 'spring'");

        assertThat(sql.run("TABLE nests")).hasSize(2);
        assertThat(ann.failure("TABLE nests")).isEqualTo("42501");
        assertThat(ann.run("TABLE still")).containsExactly("1");
        ann.run("SET geoquilt.as_of = 'summer'");
        assertThat(ann.run("TABLE nests")).containsExactly("crow");
      }
    }
  }
}
