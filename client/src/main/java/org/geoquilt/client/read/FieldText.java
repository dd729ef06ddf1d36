package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;

/** The values of binary formats as the text of a field. */
final class FieldText {
  private FieldText() {}

  /** Bytes that are not UTF-8 become half of a surrogate pair, which makes the row a bad one. */
  static String decode(byte[] bytes) {
    return decode(bytes, UTF_8);
  }

  static String decode(byte[] bytes, Charset encoding) {
    try {
      return encoding
          .newDecoder()
          .onMalformedInput(CodingErrorAction.REPLACE)
          .onUnmappableCharacter(CodingErrorAction.REPLACE)
          .replaceWith(String.valueOf(Character.MIN_LOW_SURROGATE))
          .decode(ByteBuffer.wrap(bytes))
          .toString();
    } catch (CharacterCodingException e) {
      throw new IllegalStateException("it replaces what is malformed", e);
    }
  }

  /** Numbers are spelt as SQL would, since they may go into a column of text or of integers. */
  static String of(Object value) {
    return switch (value) {
      case Double number -> TextFormat.print(Type.DOUBLE, number);
      case Float number -> TextFormat.print(Type.REAL, number.doubleValue());
      case BigDecimal number -> number.toPlainString();
      default -> value.toString();
    };
  }
}
