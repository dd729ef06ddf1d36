package org.geoquilt.client.backup;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.ListedName;

/**
 * Adds a backup's reference systems to those of a cluster. Any table may need them, and GDAL makes
 * {@code spatial_ref_sys} unasked, so that list is merged where it cannot be restored as a table.
 */
record SavedSystems(Connection connection, BackupChain chain, Manifest backup) {
  static final String TABLE = "spatial_ref_sys";

  /** An earlier release let any table have the name. */
  private static final Pattern DEFINITION =
      Pattern.compile(
          "CREATE TABLE \""
              + TABLE
              + "\" \\(\"srid\" [^,]*, \"auth_name\" [^,]*, \"auth_srid\" [^,]*,"
              + " \"srtext\" [^,]*, \"proj4text\" [^,]*(, CONSTRAINT .*)?\\)");

  private static final ListedName SCRATCH = new ListedName("pg_temp", "saved_systems");

  private static final String MISSING =
      " FROM " + SCRATCH.sql() + " WHERE srid NOT IN (SELECT srid FROM " + TABLE + ")";

  static boolean areAmong(List<Manifest.Definition> definitions) {
    return definitions.stream().anyMatch(each -> DEFINITION.matcher(each.sql()).matches());
  }

  /**
   * Commits those that the cluster lacks, and returns a remark for each that it defines otherwise.
   */
  List<String> restore() throws IOException, SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE "
              + SCRATCH.name()
              + " (srid int, auth_name text, auth_srid int, srtext text, proj4text text)");
      List<Manifest.Rows> files =
          backup.tables().stream().filter(file -> file.table().equals(TABLE)).toList();
      new RowFiles(SCRATCH.text(), chain.filesOf(files)).load(connection);
      List<String> different =
          TextResults.values(
              connection,
              """
              SELECT srid FROM %s saved JOIN %s here USING (srid)
              WHERE srid NOT IN (SELECT srid FROM system.reference_systems)
                AND (saved.proj4text IS DISTINCT FROM here.proj4text OR saved.auth_srid IS DISTINCT FROM here.auth_srid)
              """
                  .formatted(SCRATCH.sql(), TABLE));
      if (!TextResults.values(connection, "SELECT srid" + MISSING).isEmpty()) {
        statement.execute("INSERT INTO " + TABLE + " SELECT *" + MISSING);
      }
      statement.execute("DROP TABLE " + SCRATCH.sql());
      connection.commit();
      return different.stream()
          .map(
              srid -> "Warning: the SRID " + srid + " means another system here than in the backup")
          .toList();
    }
  }
}
