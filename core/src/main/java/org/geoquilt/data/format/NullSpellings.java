package org.geoquilt.data.format;

import java.util.Locale;
import java.util.Set;

/** The words that R, pandas, spreadsheets and databases write into files for a missing value. */
public final class NullSpellings {
  private static final Set<String> ALL =
      Set.of("", "NA", "N/A", "#N/A", "<NA>", "NULL", "NONE", "\\N");
  private static final int LONGEST_PADDED = 16;

  private NullSpellings() {}

  public static boolean includes(String text) {
    return text.isEmpty()
        || (text.length() <= LONGEST_PADDED
            && !Character.isDigit(text.charAt(text.length() - 1))
            && ALL.contains(text.strip().toUpperCase(Locale.ROOT)));
  }
}
