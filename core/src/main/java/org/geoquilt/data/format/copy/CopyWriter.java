package org.geoquilt.data.format.copy;

import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;

/** Writes rows as the lines of COPY TO. */
public final class CopyWriter {
  private static final byte[] END_MARKER = {'\\', '.'};
  private static final String CONTROLS = "\b\f\n\r\t\013";
  private static final String CONTROL_LETTERS = "bfnrtv";

  private final CopyFormat format;
  private final boolean header;
  private final boolean exact;
  private final boolean binary;
  private final boolean inColumns;
  private final List<Column> columns;
  private final byte[] nullBytes;
  private final boolean[] forceQuote;

  /** The bytes that make a value need quotes (CSV), or a backslash before them (text). */
  private final boolean[] special = new boolean[256];

  /** Whether none of those is among the characters of a plain column. */
  private final boolean plainIsSafe;

  public CopyWriter(CopyOptions options, List<Column> columns) {
    this.format = CopyFormat.of(options);
    this.binary = options.format() == CopyOptions.Format.BINARY;
    this.inColumns = options.isColumns();
    this.header = options.header();
    this.exact = options.format() == CopyOptions.Format.BACKUP;
    this.columns = List.copyOf(columns);
    this.nullBytes = format.nullBytes();
    this.forceQuote = CopyFormat.mark(columns, options.forceQuote());
    special[format.delimiter()] = true;
    (format.csv() ? "\n\r" + (char) format.quote() : CONTROLS + "\\")
        .chars()
        .forEach(character -> special[character] = true);
    plainIsSafe = ColumnPrinter.PLAIN_CHARACTERS.chars().noneMatch(character -> special[character]);
  }

  public int columnCount() {
    return columns.size();
  }

  /** Whether the client is told that the data is not text. */
  public boolean isBinary() {
    return binary || inColumns;
  }

  /** Whether the data has PostgreSQL's binary signature and trailer. */
  public boolean hasSignature() {
    return binary;
  }

  /** Writes what binary data begins with: the signature, no flags and no extension. */
  public void writeSignature(OutputBuffer output) {
    output.put(BinaryRowReader.SIGNATURE);
    output.put(new byte[2 * Integer.BYTES]);
  }

  /** Writes what binary data ends with. */
  public void writeTrailer(OutputBuffer output) {
    output.putShort(BinaryRowReader.NONE);
  }

  public boolean hasHeader() {
    return header;
  }

  public void writeHeader(OutputBuffer output) {
    ColumnPrinter[] names =
        columns.stream()
            .map(column -> new ColumnPrinter(Type.TEXT, false, Vector.of(Type.TEXT, column.name())))
            .toArray(ColumnPrinter[]::new);
    writeLine(names, 0, new boolean[names.length], output);
  }

  /** What {@link #writeRow} needs of a batch. */
  public ColumnPrinter[] printers(Batch batch) {
    ColumnPrinter[] printers = new ColumnPrinter[columns.size()];
    for (int column = 0; column < printers.length; column++) {
      Type type = columns.get(column).type();
      // Only the text of a box is rounded. Its binary form is that text with all digits.
      printers[column] =
          new ColumnPrinter(type, binary || (exact && type == Type.BOX2D), batch.column(column));
    }
    return printers;
  }

  public void writeRow(ColumnPrinter[] printers, int row, OutputBuffer output) {
    if (binary) {
      ColumnPrinter.printFields(printers, row, output);
    } else {
      writeLine(printers, row, forceQuote, output);
    }
  }

  private void writeLine(ColumnPrinter[] printers, int row, boolean[] quoted, OutputBuffer output) {
    for (int column = 0; column < printers.length; column++) {
      if (column > 0) {
        output.putByte(format.delimiter());
      }
      if (printers[column].isNull(row)) {
        output.put(nullBytes);
        continue;
      }
      int start = output.size();
      printers[column].print(row, output);
      boolean hasSpecial =
          !(plainIsSafe && printers[column].isPlain()) && output.containsAny(start, special);
      if (format.csv() && (hasSpecial || quoted[column] || readsAsMarker(start, output))) {
        quote(output.cut(start), output);
      } else if (hasSpecial) {
        escape(output.cut(start), output);
      }
    }
    output.putByte('\n');
  }

  private boolean readsAsMarker(int start, OutputBuffer output) {
    return output.endsWith(start, nullBytes)
        || (columns.size() == 1 && output.endsWith(start, END_MARKER));
  }

  private void quote(byte[] value, OutputBuffer output) {
    output.putByte(format.quote());
    for (byte next : value) {
      if (format.isEscapable(next)) {
        output.putByte(format.escape());
      }
      output.putByte(next);
    }
    output.putByte(format.quote());
  }

  private void escape(byte[] value, OutputBuffer output) {
    for (byte next : value) {
      if (special[next & 0xff]) {
        int control = CONTROLS.indexOf(next);
        output.putByte('\\');
        output.putByte(control < 0 ? next : CONTROL_LETTERS.charAt(control));
      } else {
        output.putByte(next);
      }
    }
  }
}
