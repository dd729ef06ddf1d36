package org.geoquilt.data.type;

import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/**
 * The values of PostgreSQL's OID alias types, such as {@code regclass}. Each carries its name, so
 * that it prints where no catalog is at hand. It is a String: the OID in eight hexadecimal digits,
 * by which it sorts, and then the name. No table stores one.
 */
public final class NamedOid {
  private static final int DIGITS = 8;

  private NamedOid() {}

  public static String of(long oid, String name) {
    return HexFormat.of().toHexDigits((int) oid) + name;
  }

  /** The one with this OID, of some that are sorted. An OID of nothing prints as its number. */
  public static String among(List<String> known, long oid) {
    int at = -1 - Collections.binarySearch(known, of(oid, ""));
    return at < known.size() && oid(known.get(at)) == oid
        ? known.get(at)
        : of(oid, oid == 0 ? "-" : Long.toString(oid));
  }

  public static long oid(Object value) {
    return HexFormat.fromHexDigitsToLong((String) value, 0, DIGITS);
  }

  public static String name(Object value) {
    return ((String) value).substring(DIGITS);
  }
}
