package org.geoquilt.data.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.Geometry;

/** One message being written. {@link ByteSource} reads it back. */
final class ByteSink {
  private static final int MAX_BYTES = 1 << 30;
  private static final int MAX_VARIABLE_LONG_BYTES = 10;

  /** A text of so many characters, or so many bytes, are not copied into the buffer. */
  private static final int HUGE_VALUE = 1 << 22;

  private static final int LONG_BYTES = 1 << 16;

  private static final int PIECE_CHARACTERS = 1 << 16;

  /** A value that belongs before this position of the buffer. */
  private record HugeValue(int position, Consumer<Consumer<byte[]>> pieces) {}

  private final List<HugeValue> hugeValues = new ArrayList<>(0);
  private long hugeBytes;
  private final Object2IntOpenHashMap<String> names = new Object2IntOpenHashMap<>();
  private final IdentityHashMap<Geometry, Integer> geometries = new IdentityHashMap<>();
  private ByteBuffer buffer = ByteBuffer.allocate(256).order(ByteOrder.LITTLE_ENDIAN);

  /** The buffer, with room for so many more bytes. */
  ByteBuffer reserve(long bytes) {
    if (bytes > buffer.remaining()) {
      long needed = buffer.position() + bytes;
      checkLength(needed + hugeBytes);
      // Without some slack, the first byte after a huge value would double the buffer.
      int capacity =
          (int) Math.min(Math.max(2L * buffer.capacity(), needed + needed / 16), MAX_BYTES);
      HeapGuard.require(capacity);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
    return buffer;
  }

  private static void checkLength(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a message would exceed 1 GiB");
    }
  }

  /** Seven bits a byte, least significant first. */
  void writeUnsigned(long value) {
    ByteBuffer target = reserve(MAX_VARIABLE_LONG_BYTES);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      target.put((byte) (rest | 0x80));
    }
    target.put((byte) rest);
  }

  void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  void writeBoolean(boolean value) {
    writeUnsigned(value ? 1 : 0);
  }

  void writeDouble(double value) {
    reserve(Double.BYTES).putDouble(value);
  }

  void writeBytes(byte[] bytes) {
    writeUnsigned(bytes.length);
    if (bytes.length < LONG_BYTES) {
      reserve(bytes.length).put(bytes);
    } else {
      hugeBytes += bytes.length;
      hugeValues.add(new HugeValue(buffer.position(), out -> out.accept(bytes)));
    }
  }

  void writeText(String text) {
    if (text.length() < HUGE_VALUE) {
      writeBytes(text.getBytes(UTF_8));
      return;
    }
    long before = hugeBytes;
    encodeInPieces(text, piece -> hugeBytes += piece.length);
    writeUnsigned(hugeBytes - before);
    hugeValues.add(new HugeValue(buffer.position(), out -> encodeInPieces(text, out)));
  }

  void writeUnread(UnreadValue value) {
    writeUnsigned(value.length());
    hugeBytes += value.length();
    hugeValues.add(new HugeValue(buffer.position(), value.pieces()));
  }

  private static void encodeInPieces(String text, Consumer<byte[]> out) {
    for (int from = 0, to; from < text.length(); from = to) {
      to = Math.min(text.length(), from + PIECE_CHARACTERS);
      if (to < text.length() && Character.isHighSurrogate(text.charAt(to - 1))) {
        to--;
      }
      out.accept(text.substring(from, to).getBytes(UTF_8));
    }
  }

  /** Text that is likely to recur, such as a worker's name: spelled out once per message. */
  void writeName(String name) {
    int earlier = names.putIfAbsent(name, names.size() + 1);
    writeUnsigned(earlier);
    if (earlier == 0) {
      writeText(name);
    }
  }

  /** A join repeats one shape in many rows, so each object is spelled out once per message. */
  void writeGeometry(Geometry geometry) {
    Integer earlier = geometries.putIfAbsent(geometry, geometries.size() + 1);
    writeUnsigned(earlier == null ? 0 : earlier);
    if (earlier == null) {
      writeBytes(Ewkb.write(geometry));
    }
  }

  /** Gives out what {@link #toBytes} would return, without joining it. */
  void forEachPiece(Consumer<byte[]> out) {
    checkLength(buffer.position() + hugeBytes);
    int copied = 0;
    for (HugeValue huge : hugeValues) {
      out.accept(Arrays.copyOfRange(buffer.array(), copied, huge.position));
      copied = huge.position;
      huge.pieces.accept(out);
    }
    out.accept(Arrays.copyOfRange(buffer.array(), copied, buffer.position()));
  }

  public byte[] toBytes() {
    checkLength(buffer.position() + hugeBytes);
    HeapGuard.require(hugeBytes);
    ByteBuffer message = ByteBuffer.allocate((int) (buffer.position() + hugeBytes));
    int copied = 0;
    for (HugeValue huge : hugeValues) {
      message.put(buffer.array(), copied, huge.position - copied);
      copied = huge.position;
      huge.pieces.accept(message::put);
    }
    return message.put(buffer.array(), copied, buffer.position() - copied).array();
  }
}
