package org.geoquilt.sql.lexer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The backslash escapes of an E'...' string. Octal and hexadecimal ones give bytes of UTF-8. */
final class Escapes {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "''|\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
              + "|(?<point>u\\p{XDigit}{4}|U00\\p{XDigit}{6})|(?<other>.))",
          Pattern.DOTALL);

  private Escapes() {}

  static String decode(String raw) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(raw);
    int copied = 0;
    while (escape.find()) {
      bytes.writeBytes(raw.substring(copied, escape.start()).getBytes(UTF_8));
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else {
        bytes.writeBytes(character(escape).getBytes(UTF_8));
      }
      copied = escape.end();
    }
    bytes.writeBytes(raw.substring(copied).getBytes(UTF_8));
    return validText(bytes.toByteArray());
  }

  private static String character(Matcher escape) {
    if (escape.group("high") != null) {
      return Character.toString(Integer.parseInt(escape.group("high"), 16))
          + Character.toString(Integer.parseInt(escape.group("low"), 16));
    }
    if (escape.group("point") != null) {
      int point = Integer.parseInt(escape.group("point").substring(1), 16);
      if (!Character.isValidCodePoint(point) || Character.getType(point) == Character.SURROGATE) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
      }
      return Character.toString(point);
    }
    return switch (escape.group("other")) {
      case null -> "'";
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" -> throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape");
      case String itself -> itself;
    };
  }

  private static String validText(byte[] bytes) {
    String message = "invalid byte sequence for encoding \"UTF8\"";
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (text.indexOf('\0') >= 0) {
        throw new SqlException(SqlState.INVALID_ENCODING, message + ": 0x00");
      }
      return text;
    } catch (CharacterCodingException e) {
      throw new SqlException(SqlState.INVALID_ENCODING, message, null, e);
    }
  }
}
