package org.geoquilt.bench.peak;

import org.geoquilt.bench.atlas.AtlasRow;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Sighting;

/** The number of some rows and the sum of their checksums, which SQL and Java compute alike. */
record RowDigest(long rows, long checksum) {
  static final RowDigest EMPTY = new RowDigest(0, 0);

  /** The expression for one row's checksum. */
  static String checksumSql(AtlasTable table) {
    return table == AtlasTable.BURNS
        ? "(id % 1009 + 1) * severity"
        : "(id % 1009 + 1) * individuals + species + (seen_on - DATE '2017-01-01')"
            + " + floor(10000 * (ST_X(geom) + ST_Y(geom)))::bigint";
  }

  /** The digest of one sighting, or of none if it is null. */
  static RowDigest of(Sighting row) {
    if (row == null) {
      return EMPTY;
    }
    long place = (long) Math.floor(10000 * (row.x() + row.y()));
    return new RowDigest(
        1, (row.id() % 1009 + 1) * row.individuals() + row.species() + row.day() + place);
  }

  static RowDigest ofBurn(AtlasRow burn) {
    return new RowDigest(1, (burn.id() % 1009 + 1) * Long.parseLong(burn.lastAttribute()));
  }

  RowDigest plus(RowDigest other) {
    return new RowDigest(rows + other.rows, checksum + other.checksum);
  }
}
