package org.geoquilt.catalog;

import com.google.common.base.Utf8;
import java.util.function.Predicate;

/** The names that PostgreSQL gives to an index or a sequence that the user did not name. */
public final class GeneratedNames {
  private static final int MAX_BYTES = 63;

  private GeneratedNames() {}

  /**
   * The first of {@code table_columns_label}, {@code table_columns_label1} and so on that is not
   * taken. The longer of the first two parts is cut until the name is one that SQL can write.
   *
   * @param columns empty to leave that part out
   */
  public static String choose(String table, String columns, String label, Predicate<String> taken) {
    String name = joined(table, columns, label);
    for (int number = 1; taken.test(name); number++) {
      name = joined(table, columns, label + number);
    }
    return name;
  }

  /** The wanted name if it is free, and otherwise that name with the first number that frees it. */
  public static String numbered(String wanted, Predicate<String> taken) {
    String name = wanted;
    for (int number = 1; taken.test(name); number++) {
      name = cut(wanted, MAX_BYTES - Integer.toString(number).length()) + number;
    }
    return name;
  }

  /** Whether SQL can write the name without its being cut. */
  public static boolean fits(String name) {
    return Utf8.encodedLength(name) <= MAX_BYTES;
  }

  private static String joined(String table, String columns, String label) {
    int room = MAX_BYTES - label.length() - (columns.isEmpty() ? 1 : 2);
    int forTable = Utf8.encodedLength(table);
    int forColumns = Utf8.encodedLength(columns);
    while (forTable + forColumns > room) {
      if (forTable > forColumns) {
        forTable--;
      } else {
        forColumns--;
      }
    }
    String middle = columns.isEmpty() ? "" : "_" + cut(columns, forColumns);
    return cut(table, forTable) + middle + "_" + label;
  }

  private static String cut(String text, int bytes) {
    String kept = text;
    while (Utf8.encodedLength(kept) > bytes) {
      kept = kept.substring(0, kept.offsetByCodePoints(kept.length(), -1));
    }
    return kept;
  }
}
