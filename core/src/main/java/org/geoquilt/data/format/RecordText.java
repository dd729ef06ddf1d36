package org.geoquilt.data.format;

import java.util.List;
import java.util.StringJoiner;
import org.geoquilt.data.type.RowValue;

/** A record as PostgreSQL prints it: its fields in brackets, quoted where need be. */
final class RecordText {
  private RecordText() {}

  static String print(RowValue row) {
    List<?> values = row.values();
    StringJoiner out = new StringJoiner(",", "(", ")");
    for (int i = 0; i < values.size(); i++) {
      out.add(
          values.get(i) == null ? "" : quote(TextFormat.print(row.types().get(i), values.get(i))));
    }
    return out.toString();
  }

  private static String quote(String field) {
    boolean plain =
        !field.isEmpty()
            && field.chars().noneMatch(c -> Ascii.isSpace(c) || "(),\"\\".indexOf(c) >= 0);
    return plain ? field : '"' + field.replace("\\", "\\\\").replace("\"", "\"\"") + '"';
  }
}
