package org.geoquilt.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/** The attributes of a Shapefile: a dBASE table, whose rows are text in fields of fixed widths. */
final class DbaseTable {
  private static final int BLOCK_BYTES = 32;
  private static final int NAME_BYTES = 11;
  private static final byte END_OF_FIELDS = 0x0D;
  private static final byte DELETED = '*';
  private static final int DIGITS_OF_ANY_LONG = 18;
  private static final CharMatcher PADDING = CharMatcher.anyOf(" \0");

  /** The code pages of the commoner language driver ids, for a table without a .cpg file. */
  private static final Map<Integer, String> CODE_PAGES =
      Map.ofEntries(
          Map.entry(0x01, "437"),
          Map.entry(0x02, "850"),
          Map.entry(0x03, "1252"),
          Map.entry(0x13, "932"),
          Map.entry(0x26, "866"),
          Map.entry(0x4D, "936"),
          Map.entry(0x4E, "949"),
          Map.entry(0x4F, "950"),
          Map.entry(0x57, "1252"),
          Map.entry(0x58, "1252"),
          Map.entry(0x59, "1252"),
          Map.entry(0x64, "852"),
          Map.entry(0x65, "866"),
          Map.entry(0x78, "950"),
          Map.entry(0x79, "949"),
          Map.entry(0x7A, "936"),
          Map.entry(0x7B, "932"),
          Map.entry(0x7C, "874"),
          Map.entry(0x7D, "1255"),
          Map.entry(0x7E, "1256"),
          Map.entry(0xC8, "1250"),
          Map.entry(0xC9, "1251"),
          Map.entry(0xCA, "1254"),
          Map.entry(0xCB, "1253"),
          Map.entry(0xCC, "1257"));

  private record Field(Column column, int offset, int width) {}

  private final InputStream in;
  private final Charset encoding;
  private final long rows;
  private final int rowBytes;
  private final List<Field> fields = new ArrayList<>();

  /** If the encoding is null, the table's own language driver tells it, or else it is UTF-8. */
  DbaseTable(InputStream in, Charset given) throws IOException {
    this.in = in;
    ByteBuffer header = ByteBuffer.wrap(read(BLOCK_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    rows = Integer.toUnsignedLong(header.getInt(4));
    rowBytes = header.getChar(10);
    String codePage = CODE_PAGES.getOrDefault(Byte.toUnsignedInt(header.get(29)), "UTF-8");
    encoding = given != null ? given : TextEncodings.named(codePage);
    byte[] blocks = read(Math.max(0, header.getChar(8) - BLOCK_BYTES));
    int offset = 1;
    for (int at = 0;
        at + BLOCK_BYTES <= blocks.length && blocks[at] != END_OF_FIELDS;
        at += BLOCK_BYTES) {
      String name = new String(blocks, at, NAME_BYTES, encoding).replaceFirst("(?s)\0.*", "");
      int width = Byte.toUnsignedInt(blocks[at + 16]);
      Type type = typeOf(name, (char) blocks[at + NAME_BYTES], width, blocks[at + 17]);
      fields.add(new Field(new Column(name, type), offset, width));
      offset += width;
    }
    checkArgument(offset <= rowBytes, "its .dbf file is damaged");
  }

  private static Type typeOf(String name, char letter, int width, int decimals) {
    return switch (letter) {
      case 'C' -> Type.TEXT;
      case 'D' -> Type.DATE;
      case 'L' -> Type.BOOLEAN;
      case 'F' -> Type.DOUBLE;
      case 'N' ->
          decimals != 0 ? Type.DOUBLE : width <= DIGITS_OF_ANY_LONG ? Type.BIGINT : Type.NUMERIC;
      default ->
          throw new IllegalArgumentException(
              "its field %s has the dBASE type %s, which Shapefiles do not use"
                  .formatted(name, letter));
    };
  }

  List<Column> fields() {
    return fields.stream().map(Field::column).toList();
  }

  /** Returns the number of rows, including those that are marked as deleted. */
  long rows() {
    return rows;
  }

  /** Returns the next row's values, or nothing if it is marked as deleted. */
  Optional<List<String>> next() throws IOException {
    byte[] row = read(rowBytes);
    // An unfinished download or copy leaves zeros, which would be read as NULLs.
    checkArgument(
        row[0] != 0 || !Arrays.equals(row, new byte[rowBytes]),
        "its .dbf file is damaged: a row has nothing but zero bytes");
    return row[0] == DELETED
        ? Optional.empty()
        : Optional.of(Lists.transform(fields, field -> value(field, row)));
  }

  /** A blank field is NULL, and so are a number of asterisks, a date of zeros and a "?". */
  private String value(Field field, byte[] row) {
    int end = field.offset + field.width;
    while (end > field.offset && PADDING.matches((char) row[end - 1])) {
      end--;
    }
    if (end == field.offset) {
      return null;
    }
    String text = FieldText.decode(Arrays.copyOfRange(row, field.offset, end), encoding);
    return switch (field.column.type()) {
      case TEXT -> text;
      case BOOLEAN -> text.equals("?") ? null : text;
      case DATE -> date(text.strip());
      default -> CharMatcher.anyOf("* ").matchesAllOf(text) ? null : number(field, text.strip());
    };
  }

  private static String date(String digits) {
    if (CharMatcher.is('0').matchesAllOf(digits)) {
      return null;
    }
    return digits.length() != "YYYYMMDD".length()
        ? digits
        : digits.substring(0, 4) + "-" + digits.substring(4, 6) + "-" + digits.substring(6);
  }

  /**
   * Writers print a double with all the decimals of its field, as in 1234.567800000000034. Such a
   * number is that double, and has no digits that the column would lose.
   */
  private static String number(Field field, String text) {
    if (field.column.type() != Type.DOUBLE || text.length() <= TypeInference.EXACT_DIGITS) {
      return text;
    }
    try {
      BigDecimal written = new BigDecimal(text);
      double nearest = written.doubleValue();
      MathContext digits = new MathContext(written.precision(), RoundingMode.HALF_EVEN);
      return new BigDecimal(nearest, digits).compareTo(written) == 0 ? FieldText.of(nearest) : text;
    } catch (NumberFormatException _) {
      return text;
    }
  }

  private byte[] read(int count) throws IOException {
    byte[] bytes = new byte[count];
    if (in.readNBytes(bytes, 0, count) < count) {
      throw new EOFException("its .dbf file ends too soon");
    }
    return bytes;
  }
}
