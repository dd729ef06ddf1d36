package org.geoquilt.storage.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.Map;

/**
 * What the catalog and the segments of release 0.1 have in common, in today's terms. Frozen: it
 * describes bytes that exist.
 */
public final class LegacyFormat {
  private static final Map<String, String> TYPE_OIDS =
      Splitter.on(CharMatcher.whitespace())
          .omitEmptyStrings()
          .withKeyValueSeparator('=')
          .split(
              """
          BOOLEAN=16 SMALLINT=21 INTEGER=23 BIGINT=20 REAL=700 DOUBLE=701 NUMERIC=1700
          TEXT=25 VARCHAR=1043 BPCHAR=1042 DATE=1082 TIMESTAMP=1114 TIMESTAMPTZ=1184 TIME=1083
          INTERVAL=1186 BYTEA=17 GEOMETRY=16400 GEOGRAPHY=16402 BOX2D=16403 JSON=114 JSONB=3802
          UUID=2950 RECORD=2249 OID=26 NAME=19 CHAR=18 UNKNOWN=705
          SMALLINT_ARRAY=1005 INTEGER_ARRAY=1007 BIGINT_ARRAY=1016 DOUBLE_ARRAY=1022
          NUMERIC_ARRAY=1231 TEXT_ARRAY=1009 OID_ARRAY=1028 GEOMETRY_ARRAY=16401
          BOOLEAN_ARRAY=1000 REAL_ARRAY=1021 DATE_ARRAY=1182 TIME_ARRAY=1183 TIMESTAMP_ARRAY=1115
          TIMESTAMPTZ_ARRAY=1185 INTERVAL_ARRAY=1187 JSON_ARRAY=199 JSONB_ARRAY=3807
          UUID_ARRAY=2951 RECORD_ARRAY=2287 GEOGRAPHY_ARRAY=16404
          """);

  private LegacyFormat() {}

  /** Of the type that it stored as this word. */
  public static int typeOid(String word) {
    checkArgument(TYPE_OIDS.containsKey(word), "no type is called %s", word);
    return Integer.parseInt(TYPE_OIDS.get(word));
  }

  /** Its parts had no nonce, so the catalog and each worker derive the same one from the id. */
  public static long nonce(long part) {
    return Hashing.sha256().hashLong(part).asLong();
  }
}
