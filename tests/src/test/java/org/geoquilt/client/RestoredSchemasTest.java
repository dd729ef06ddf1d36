package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore must not open the tables that a cluster has besides those of the backup. */
class RestoredSchemasTest extends RestoreFixture {
  private static final String RIGHTS =
      "SELECT sql FROM system.definitions WHERE kind = 'schema rights'";

  @BeforeAll
  static void createRole() throws SQLException {
    sql.run("CREATE ROLE ann");
  }

  @ParameterizedTest
  @CsvSource({"birds, season", "birds,", "public, season", "public,"})
  void testSchemaInUseKeepsItsRights(String schema, String snapshot) throws Exception {
    sql.run(
        """
        CREATE SCHEMA IF NOT EXISTS $; GRANT CREATE ON SCHEMA $ TO ann; CREATE TABLE $.counts AS SELECT 1;
        ALTER DEFAULT PRIVILEGES IN SCHEMA $ GRANT SELECT ON TABLES TO ann
        """
            .replace("$", schema));
    sql.run("CALL system.create_snapshot('season')");
    trip.backUp(backup);
    sql.run("CALL system.release_snapshot('season')");
    sql.run(
        """
        REVOKE CREATE ON SCHEMA $ FROM ann; ALTER DEFAULT PRIVILEGES IN SCHEMA $ REVOKE SELECT ON TABLES FROM ann;
        DROP TABLE $.counts
        """
            .replace("$", schema));
    if (snapshot == null) {
      sql.run("CREATE TABLE " + schema + ".nests (id int)");
    }
    List<String> before = sql.run(RIGHTS);
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(new RestoreSelection(Optional.ofNullable(snapshot), List.of()));
    }

    assertThat(sql.run(RIGHTS)).isEqualTo(before);
    assertThat(remarks).filteredOn(remark -> remark.contains("TO \"ann\"")).hasSize(2);
  }
}
