package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.geoquilt.data.type.Column;

/** COPY's options as bytes. They are ASCII, so none can be part of a longer UTF-8 sequence. */
record CopyFormat(boolean csv, byte delimiter, byte quote, byte escape, byte[] nullBytes) {
  static CopyFormat of(CopyOptions options) {

    return new CopyFormat(
        options.format() == CopyOptions.Format.CSV,
        (byte) options.delimiter(),
        (byte) options.quote(),
        (byte) options.escape(),
        options.nullText().getBytes(UTF_8));
  }

  /** Whether, inside quotes, the escape character must come before this byte. */
  boolean isEscapable(int next) {
    return next == quote || next == escape;
  }

  /** Which of the columns a list names; "*" names all. */
  static boolean[] mark(List<Column> columns, List<String> names) {
    boolean[] marked = new boolean[columns.size()];
    Column.positions(columns, names).forEach(position -> marked[position] = true);
    return marked;
  }
}
