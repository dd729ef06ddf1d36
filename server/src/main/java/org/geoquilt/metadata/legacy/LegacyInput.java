package org.geoquilt.metadata.legacy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The values in one entry of release 0.1's catalog. Frozen: it describes bytes that exist.
 *
 * <pre>
 * Unsigned  := seven bits a byte, least significant first; a high bit says that more follow
 * Number    := Unsigned                                    zigzag
 * Flag      := 0 | 1
 * Real      := f64                                         little-endian, like all that is fixed
 * Text      := Present (0 Length:Unsigned utf8 | Earlier:Unsigned)   the n-th text of this entry
 * List(X)   := Present Count:Unsigned X*
 * Numbers   := List(Present Number)
 * Packed    := Present Count:Unsigned Least:Number Width:Unsigned (offset from Least in Width bytes)*
 * Present   := 1                                           0 stands for null, and nothing follows
 * </pre>
 */
final class LegacyInput {
  private final ByteBuffer bytes;
  private final List<String> texts = new ArrayList<>();

  LegacyInput(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  int unsigned() {
    return Ints.checkedCast(variable());
  }

  long number() {
    long zigzag = variable();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  int smallNumber() {
    return Ints.checkedCast(number());
  }

  boolean flag() {
    return bytes.get() != 0;
  }

  double real() {
    return bytes.getDouble();
  }

  /** Steps into a value that is never null. */
  LegacyInput present() {
    checkArgument(flag(), "a value is missing");
    return this;
  }

  String text() {
    return optionalText().orElseThrow(() -> new IllegalArgumentException("a text is missing"));
  }

  Optional<String> optionalText() {
    if (!flag()) {
      return Optional.empty();
    }
    int earlier = unsigned();
    if (earlier == 0) {
      byte[] text = new byte[count()];
      bytes.get(text);
      texts.add(new String(text, UTF_8));
    }
    return Optional.of(earlier == 0 ? texts.getLast() : texts.get(earlier - 1));
  }

  List<String> texts() {
    return list(this::text);
  }

  List<Long> numbers() {
    return records(this::number);
  }

  <T> List<T> records(Supplier<T> fields) {
    return list(
        () -> {
          present();
          return fields.get();
        });
  }

  List<Long> packed() {
    int count = present().unsigned();
    long least = number();
    int width = unsigned();
    checkArgument(count <= 1 || (long) count * Math.max(1, width) <= bytes.remaining());
    List<Long> values = new ArrayList<>();
    while (values.size() < count) {
      long offset = 0;
      for (int place = 0; place < width; place++) {
        offset |= (bytes.get() & 0xFFL) << (Byte.SIZE * place);
      }
      values.add(least + offset);
    }
    return values;
  }

  private <T> List<T> list(Supplier<T> element) {
    List<T> elements = new ArrayList<>();
    for (int left = present().count(); left > 0; left--) {
      elements.add(element.get());
    }
    return elements;
  }

  private int count() {
    int count = unsigned();
    checkArgument(count >= 0 && count <= bytes.remaining(), "a count is too large");
    return count;
  }

  private long variable() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = bytes.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("a number has more than 64 bits");
  }
}
