package org.geoquilt.data.type;

/** The "C" collation, which is the only one. */
public final class Collation {
  private Collation() {}

  /** By code point, which is the order of UTF-8 bytes but not that of Java's UTF-16. */
  public static int compare(String left, String right) {
    int shared = Math.min(left.length(), right.length());
    for (int at = 0; at < shared; at++) {
      if (left.charAt(at) != right.charAt(at)) {
        return Integer.compare(left.codePointAt(at), right.codePointAt(at));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
