package org.geoquilt.crs;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the code by which a file names a system, such as EPSG:3857, in any of its usual forms. */
public final class SystemCodes {
  /** The number 0 is how some formats say that the system is not known, so it is no code. */
  private static final Pattern NUMBERED =
      Pattern.compile("(?i)(?:.*[:/])?(?:EPSG|ESRI)[:/](?:.*[:/])?0*([1-9]\\d{0,5})");

  /** The OGC's own codes are for longitude and latitude on three datums. CRS84h adds a height. */
  private static final Pattern OF_OGC = Pattern.compile("(?i)(?:.*[:/])?CRS:?(84|83|27)h?");

  private static final int NAD_83 = 4269;
  private static final int NAD_27 = 4267;

  private SystemCodes() {}

  /** Returns the SRID of a short code, a URN or a URL, and nothing for any other text. */
  public static OptionalInt sridOf(String code) {
    // Of a compound URN, the first part is the horizontal system.
    String first = code.replaceFirst("(?i)^urn:ogc:def:crs,([^,]*),.*", "$1");
    Matcher numbered = NUMBERED.matcher(first);
    return numbered.matches()
        ? OptionalInt.of(Integer.parseInt(numbered.group(1)))
        : sridOfOgcCode(first);
  }

  static OptionalInt sridOfOgcCode(String code) {
    Matcher datum = OF_OGC.matcher(code);
    if (!datum.matches()) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(
        switch (datum.group(1)) {
          case "83" -> NAD_83;
          case "27" -> NAD_27;
          default -> ReferenceSystem.WGS_84;
        });
  }
}
