package org.geoquilt.bench.mix;

import java.sql.SQLException;
import java.util.regex.Pattern;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;

/**
 * The rows that arrive during the mix: by turns a thousandth more of the sightings, and of the
 * burns. Ids only grow, so the number of loads made names a snapshot, and a test of ids recreates
 * it later on any server.
 */
record LateLoads(Atlas atlas) {
  private static final int PARTS = 1000;
  private static final Pattern GROWING_TABLE = Pattern.compile("(FROM|JOIN) (sightings|burns) ");

  /** How many of these loads a server has had, counting its first rows as 2,000 of them. */
  int made(BenchClient client) throws SQLException {
    int part = partsIn(client, AtlasTable.SIGHTINGS);
    long burns = client.number("SELECT max(id) FROM burns") + 1;
    return burns < idLimit(AtlasTable.BURNS, 2 * part) ? 2 * part - 1 : 2 * part;
  }

  private int partsIn(BenchClient client, AtlasTable table) throws SQLException {
    long ids = client.number("SELECT max(id) FROM " + table.sqlName()) + 1;
    return (int) Math.ceilDiv(ids * PARTS, atlas.ids(table));
  }

  /** Makes the load that follows so many others. */
  void makeNext(BenchClient client, int made) throws SQLException {
    AtlasTable table = made % 2 == 0 ? AtlasTable.SIGHTINGS : AtlasTable.BURNS;
    client.copy(atlas, table, made / 2, PARTS, _ -> {});
  }

  /** A query that sees only the rows of the first so many loads. */
  String asOf(String sql, int made) {
    return GROWING_TABLE
        .matcher(sql)
        .replaceAll(
            match -> {
              String name = match.group(2);
              AtlasTable table = name.equals("burns") ? AtlasTable.BURNS : AtlasTable.SIGHTINGS;
              return "$1 (SELECT * FROM $2 WHERE id < " + idLimit(table, made) + ") ";
            });
  }

  /** A query that sees none of these loads. */
  String beforeAny(String sql) {
    return asOf(sql, 2 * PARTS);
  }

  private long idLimit(AtlasTable table, int made) {
    int parts = table == AtlasTable.SIGHTINGS ? (made + 1) / 2 : made / 2;
    return atlas.ids(table) * parts / PARTS;
  }
}
