package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.HistoryQuota;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A snapshot that is named after history has given a part of it up must say so, for ever. */
class PartialSnapshotTest extends RestoreFixture {
  private static void evict(HistoryQuota quota) {
    try (Lease lease = cluster.catalog().openWrite()) {
      cluster
          .catalog()
          .update(lease, head -> new CatalogChange(head.withHistory(quota.apply(head))));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1000000, busy", "1000, 0, definitions"})
  void testEachWayToTheSnapshotNamesWhatItLacks(long tables, long characters, String word)
      throws Exception {
    sql.run("CREATE TABLE busy AS SELECT 1 AS n; CREATE TABLE calm AS SELECT 2 AS n");
    String version = sql.run("TABLE system.snapshot").getFirst();
    sql.run("TRUNCATE busy");
    evict(new HistoryQuota(tables, characters));
    sql.run("CALL system.create_snapshot('whole')");
    sql.run("DROP TABLE busy");
    evict(new HistoryQuota(tables, characters));

    try (Statement call = sql.connection().createStatement()) {
      call.execute("CALL system.create_snapshot('partial', " + version + ")");
      assertThat((Throwable) call.getWarnings()).hasMessageContaining(word);
      assertThat(sql.run("SELECT name, unnest(gaps) FROM system.snapshots"))
          .singleElement()
          .asString()
          .contains("partial", word);
      trip.backUp(backup);
    } finally {
      sql.run("CALL system.release_snapshot('whole')");
      sql.run("CALL system.release_snapshot('partial')");
    }
    trip.empty();
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(new RestoreSelection(Optional.of("partial"), List.of()));
    }

    assertThat(remarks).singleElement().asString().contains(word);
    assertThat(sql.run("TABLE calm")).containsExactly("2");
  }
}
