package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.raster.RasterWkb;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Matrices;
import org.geoquilt.data.type.NamedOid;
import org.geoquilt.data.type.RowValue;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;

/** Values as text, as PostgreSQL and PostGIS read and print them. No value here is NULL. */
public final class TextFormat {
  private static final HexFormat UPPER_HEX = HexFormat.of().withUpperCase();
  private static final int NAME_BYTES = 63;
  private static final Pattern BOX_WITH_Z =
      Pattern.compile("(?i)\\s*BOX3D\\(\\s*(?:[^\\s,]+\\s+){2}[^\\s,]");
  private static final Pattern BOX =
      Pattern.compile(
          "(?i)\\s*BOX(?:3D)?\\(\\s*([^\\s,]+)\\s+([^\\s,]+)\\s*,\\s*([^\\s,]+)\\s+([^\\s)]+)\\s*\\)\\s*");

  private TextFormat() {}

  public static Object parse(Type type, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return parse(type, bytes, 0, bytes.length);
  }

  /** Parses UTF-8 from {@code from} up to, and without, {@code to}. */
  public static Object parse(Type type, byte[] text, int from, int to) {
    return switch (type) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, OID, H3INDEX, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          (Object) parseLong(type, text, from, to);
      case REAL, DOUBLE -> (Object) parseDouble(type, text, from, to);
      case NUMERIC -> NumberText.parseNumeric(text, from, to);
      case TEXT, VARCHAR, BPCHAR, UNKNOWN -> decode(text, from, to);
      case NAME -> parseName(text, from, to);
      case CHAR -> parseChar(decode(text, from, to));
      case JSON -> Json.checked(decode(text, from, to));
      case JSONB -> Json.normalised(decode(text, from, to));
      case XML -> Xml.checkedContent(decode(text, from, to));
      case UUID -> parseUuid(text, from, to);
      case RECORD -> throw SqlException.unsupported("a record as input");
      case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC ->
          throw SqlException.unsupported(
              "a " + type.sqlName() + " in this form", "Cast each name to " + type.sqlName() + ".");
      case TEXT_MATRIX, NAME_MATRIX, INTEGER_MATRIX, DOUBLE_MATRIX -> throw Matrices.refusal();
      case INT2VECTOR, OIDVECTOR ->
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(decode(text, from, to))
              .map(number -> parse(type.element(), number))
              .toList();
      case INTERVAL -> IntervalText.parse(text, from, to);
      case BYTEA -> parseBytes(text, from, to);
      case RASTER -> RasterWkb.checked(Hex.decode(text, from, to));
      case GEOMETRY -> WktReader.read(text, from, to);
      case GEOGRAPHY -> Geometries.toGeography(WktReader.read(text, from, to));
      case BOX2D -> parseBox(text, from, to);
      default -> ArrayText.parse(type.element(), decode(text, from, to), TextFormat::parse);
    };
  }

  /** Parses a type that is held in a long, without boxing. */
  public static long parseLong(Type type, byte[] text, int from, int to) {
    return switch (type) {
      case BOOLEAN -> parseBoolean(text, from, to);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> TimeText.parse(type, text, from, to);
      case H3INDEX -> parseCell(text, from, to);
      case TIME -> TimeText.parseTime(text, from, to);
      default -> NumberText.parseInteger(type, text, from, to);
    };
  }

  /** Parses a type that is held in a double, without boxing. */
  public static double parseDouble(Type type, byte[] text, int from, int to) {
    return NumberText.parseFloating(type, text, from, to);
  }

  public static String print(Type type, Object value) {
    return switch (type) {
      case BOOLEAN -> (Long) value != 0 ? "t" : "f";
      case SMALLINT,
          INTEGER,
          BIGINT,
          OID,
          TEXT,
          VARCHAR,
          BPCHAR,
          NAME,
          CHAR,
          JSON,
          JSONB,
          XML,
          UUID,
          UNKNOWN ->
          value.toString();
      case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> NamedOid.name(value);
      case INT2VECTOR, OIDVECTOR -> Joiner.on(' ').join((List<?>) value);
      case TEXT_MATRIX, NAME_MATRIX, INTEGER_MATRIX, DOUBLE_MATRIX ->
          ((List<?>) value)
              .stream()
                  .map(row -> print(type.shown(), row))
                  .collect(Collectors.joining(",", "{", "}"));
      case H3INDEX -> Long.toHexString((Long) value);
      case TIME -> TimeText.printTime((Long) value);
      case RECORD -> RecordText.print(RowValue.of(value));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> TimeText.print(type, (Long) value);
      case REAL, DOUBLE -> NumberText.printFloating(type, (Double) value);
      case NUMERIC -> ((BigDecimal) value).toPlainString();
      case INTERVAL -> IntervalText.print((Interval) value);
      case BYTEA -> "\\x" + HexFormat.of().formatHex((byte[]) value);
      case RASTER -> UPPER_HEX.formatHex((byte[]) value);
      case GEOMETRY, GEOGRAPHY -> UPPER_HEX.formatHex(Ewkb.write((Geometry) value));
      case BOX2D ->
          printBox((Box) value, each -> WktWriter.ordinate(each, WktWriter.DEFAULT_DECIMALS));
      default -> ArrayText.print(type.element(), (List<?>) value);
    };
  }

  private static long parseCell(byte[] text, int from, int to) {
    try {
      return Long.parseUnsignedLong(decode(text, from, to).strip(), 16);
    } catch (NumberFormatException _) {
      throw InputErrors.invalid(Type.H3INDEX, text, from, to);
    }
  }

  /** Strict UTF-8, without the NUL that PostgreSQL's strings cannot hold. */
  private static String decode(byte[] text, int from, int to) {
    String decoded = new String(text, from, to - from, UTF_8);
    boolean replaced = decoded.indexOf('\uFFFD') >= 0;
    if (decoded.indexOf(0) >= 0
        || (replaced
            && !Arrays.equals(decoded.getBytes(UTF_8), Arrays.copyOfRange(text, from, to)))) {
      throw new SqlException(
          SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"");
    }
    return decoded;
  }

  /** As many whole characters as fit. */
  private static String parseName(byte[] text, int from, int to) {
    int end = Math.min(to, from + NAME_BYTES);
    while (end > from && end < to && (text[end] & 0xC0) == 0x80) {
      end--;
    }
    return decode(text, from, end);
  }

  /** One byte: the first, or the one that an octal escape names. */
  private static String parseChar(String text) {
    int code =
        text.matches("\\\\[0-7]{3}")
            ? Integer.parseInt(text.substring(1), 8)
            : text.chars().findFirst().orElse(0);
    if (code > Byte.MAX_VALUE) {
      throw SqlException.unsupported("a \"char\" beyond ASCII");
    }
    return code == 0 ? "" : Character.toString(code);
  }

  private static long parseBoolean(byte[] text, int from, int to) {
    return switch (new String(text, from, to - from, UTF_8).strip().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
      default -> throw InputErrors.invalid(Type.BOOLEAN, text, from, to);
    };
  }

  private static byte[] parseBytes(byte[] text, int from, int to) {
    if (to - from >= 2 && text[from] == '\\' && text[from + 1] == 'x') {
      return Hex.decode(text, from + 2, to);
    }
    return unescapeBytes(text, from, to);
  }

  /** The escape format of {@code bytea}: two backslashes are one, and one starts an octal byte. */
  public static byte[] unescapeBytes(byte[] text, int from, int to) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (int at = from; at < to; at++) {
      if (text[at] != '\\') {
        out.write(text[at]);
      } else if (at + 1 < to && text[at + 1] == '\\') {
        out.write(text[++at]);
      } else {
        String octal = new String(text, at + 1, Math.min(3, to - at - 1), ISO_8859_1);
        if (!octal.matches("[0-3][0-7][0-7]")) {
          throw InputErrors.invalid(Type.BYTEA, text, from, to);
        }
        out.write(Integer.parseInt(octal, 8));
        at += 3;
      }
    }
    return out.toByteArray();
  }

  private static String parseUuid(byte[] text, int from, int to) {
    String digits = decode(text, from, to).toLowerCase(Locale.ROOT).replaceAll("^\\{(.*)}$", "$1");
    if (!digits.matches("([0-9a-f]{4}-?){7}[0-9a-f]{4}")) {
      throw InputErrors.invalid(Type.UUID, text, from, to);
    }
    return digits.replace("-", "").replaceFirst("(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-");
  }

  private static Box parseBox(byte[] text, int from, int to) {
    Box given = parseCorners(text, from, to);
    return new Box(
        Math.min(given.minX(), given.maxX()),
        Math.min(given.minY(), given.maxY()),
        Math.max(given.minX(), given.maxX()),
        Math.max(given.minY(), given.maxY()));
  }

  /** In the order in which they are written. */
  static Box parseCorners(byte[] text, int from, int to) {
    Matcher corners = BOX.matcher(decode(text, from, to));
    if (!corners.matches()) {
      throw BOX_WITH_Z.matcher(decode(text, from, to)).lookingAt()
          ? SqlException.unsupported("a box3d with Z")
          : InputErrors.invalid(Type.BOX2D, text, from, to);
    }
    double[] at = new double[4];
    Arrays.setAll(at, i -> (Double) parse(Type.DOUBLE, corners.group(i + 1)));
    return new Box(at[0], at[1], at[2], at[3]);
  }

  /** With all the digits that tell one box from another. */
  static String printExactly(Box box) {
    return printBox(box, value -> NumberText.printFloating(Type.DOUBLE, value));
  }

  private static String printBox(Box box, Function<Double, String> ordinate) {
    return "BOX(%s %s,%s %s)"
        .formatted(
            Stream.of(box.minX(), box.minY(), box.maxX(), box.maxY()).map(ordinate).toArray());
  }
}
