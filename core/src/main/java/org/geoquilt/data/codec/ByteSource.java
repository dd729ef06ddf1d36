package org.geoquilt.data.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.type.Type;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.Geometry;

/** One message being read, as {@link ByteSink} wrote it. */
final class ByteSource {
  /** What a text or a small shape takes on the heap, besides its bytes. */
  private static final long OBJECT_BYTES = 100;

  private final HeapGuard guard = new HeapGuard();

  private final List<String> names = new ArrayList<>();
  private final List<Geometry> geometries = new ArrayList<>();
  private final ByteBuffer buffer;

  public ByteSource(byte[] bytes) {

    buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The buffer, which holds at least so many more bytes. Ask before allocating room for them. */
  ByteBuffer require(long bytes) {
    if (bytes > buffer.remaining()) {
      throw new BufferUnderflowException();
    }
    return buffer;
  }

  boolean isFinished() {
    return !buffer.hasRemaining();
  }

  long readUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("a number has more than 64 bits");
  }

  long readSigned() {
    long folded = readUnsigned();
    return (folded >>> 1) ^ -(folded & 1);
  }

  int readIndex() {
    return Math.toIntExact(readUnsigned());
  }

  /** A number of things that follow, each of which takes at least a byte. */
  int readCount() {
    int count = readIndex();
    require(count);
    return count;
  }

  boolean readBoolean() {
    return buffer.get() != 0;
  }

  double readDouble() {
    return buffer.getDouble();
  }

  byte[] readBytes() {
    int length = readCount();
    HeapGuard.require(length);
    guard.took(OBJECT_BYTES + length);
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  /** Reads what an {@code UnreadValue} stood for. */
  Object readStored(Type type) {
    int length = readCount();
    HeapGuard.require(length);
    guard.took(OBJECT_BYTES + length);
    int from = buffer.position();
    buffer.position(from + length);
    return StoredValues.decode(type, buffer.array(), from, from + length);
  }

  String readText() {
    return new String(readBytes(), UTF_8);
  }

  String readName() {
    int earlier = readIndex();
    if (earlier > 0) {
      return names.get(earlier - 1);
    }
    names.add(readText());
    return names.getLast();
  }

  Geometry readGeometry() {
    int earlier = readIndex();
    if (earlier > 0) {
      return geometries.get(earlier - 1);
    }
    geometries.add(Ewkb.readStored(readBytes()));
    return geometries.getLast();
  }
}
