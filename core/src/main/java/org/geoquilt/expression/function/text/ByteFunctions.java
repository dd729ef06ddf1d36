package org.geoquilt.expression.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.geoquilt.data.type.Type.BYTEA;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.util.Base64;
import java.util.HexFormat;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.FunctionRegistry;

/** Functions of bytes: lengths, digests and encodings. */
public final class ByteFunctions {
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r");
  private static final int BYTES_PER_LINE = 57;

  private ByteFunctions() {}

  @SuppressWarnings("deprecation") // MD5 is what the SQL function is defined to compute.
  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("octet_length", TEXT)
        .returns(INTEGER, row -> row.text(0).getBytes(UTF_8).length);
    registry.define("octet_length length", BYTEA).returns(INTEGER, row -> row.bytes(0).length);
    registry
        .define("md5", TEXT)
        .returns(TEXT, row -> Hashing.md5().hashString(row.text(0), UTF_8).toString());
    registry
        .define("md5", BYTEA)
        .returns(TEXT, row -> Hashing.md5().hashBytes(row.bytes(0)).toString());
    registry
        .define("sha256", BYTEA)
        .returns(BYTEA, row -> Hashing.sha256().hashBytes(row.bytes(0)).asBytes());
    registry
        .define("||", BYTEA, BYTEA)
        .returns(BYTEA, row -> Bytes.concat(row.bytes(0), row.bytes(1)));
    registry
        .define("encode", BYTEA, TEXT)
        .returns(
            TEXT,
            row ->
                isHex(row.text(1)) ? HexFormat.of().formatHex(row.bytes(0)) : base64(row.bytes(0)));
    registry.define("decode", TEXT, TEXT).returns(BYTEA, row -> decode(row.text(0), row.text(1)));
  }

  private static byte[] decode(String text, String encoding) {
    if (encoding.equalsIgnoreCase("escape")) {
      byte[] escaped = text.getBytes(UTF_8);
      return TextFormat.unescapeBytes(escaped, 0, escaped.length);
    }
    return isHex(encoding)
        ? HexFormat.of().parseHex(SPACE.removeFrom(text))
        : Base64.getDecoder().decode(SPACE.removeFrom(text));
  }

  /** Every full line ends with a newline, the last one too. */
  private static String base64(byte[] bytes) {
    String lines =
        Base64.getMimeEncoder(BYTES_PER_LINE / 3 * 4, new byte[] {'\n'}).encodeToString(bytes);
    return bytes.length > 0 && bytes.length % BYTES_PER_LINE == 0 ? lines + "\n" : lines;
  }

  private static boolean isHex(String encoding) {
    if (!encoding.equalsIgnoreCase("hex") && !encoding.equalsIgnoreCase("base64")) {
      throw SqlException.unsupported("the encoding \"" + encoding + "\"");
    }
    return encoding.equalsIgnoreCase("hex");
  }
}
