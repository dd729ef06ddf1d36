package org.geoquilt.data.codec;

import java.nio.charset.Charset;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.geoquilt.data.vector.Vector;
import org.locationtech.jts.geom.Geometry;

/** How the values of one declared Java type are written and read. */
record FieldCodec(BiConsumer<Object, ByteSink> writer, Function<ByteSource, Object> reader) {
  /** The types that are not made of other types. Primitives go by their wrappers. */
  static final Map<Class<?>, FieldCodec> LEAVES =
      Map.ofEntries(
          leaf(Boolean.class, (value, sink) -> sink.writeBoolean(value), ByteSource::readBoolean),
          leaf(Byte.class, (value, sink) -> sink.writeSigned(value), in -> (byte) in.readSigned()),
          leaf(
              Integer.class, (value, sink) -> sink.writeSigned(value), in -> (int) in.readSigned()),
          leaf(Long.class, (value, sink) -> sink.writeSigned(value), ByteSource::readSigned),
          leaf(Double.class, (value, sink) -> sink.writeDouble(value), ByteSource::readDouble),
          leaf(String.class, (value, sink) -> sink.writeName(value), ByteSource::readName),
          leaf(
              UUID.class,
              (value, sink) -> sink.writeName(value.toString()),
              in -> UUID.fromString(in.readName())),
          leaf(byte[].class, (value, sink) -> sink.writeBytes(value), ByteSource::readBytes),
          leaf(boolean[].class, ArrayCodec::writeBooleans, ArrayCodec::readBooleans),
          leaf(int[].class, ArrayCodec::writeInts, ArrayCodec::readInts),
          leaf(long[].class, ArrayCodec::writeLongs, ArrayCodec::readLongs),
          leaf(double[].class, ArrayCodec::writeDoubles, ArrayCodec::readDoubles),
          leaf(Object.class, ValueCodec::write, ValueCodec::read),
          leaf(Vector.class, VectorCodec::write, VectorCodec::read),
          leaf(
              Geometry.class, (value, sink) -> sink.writeGeometry(value), ByteSource::readGeometry),
          leaf(
              BitSet.class,
              (value, sink) -> sink.writeBytes(value.toByteArray()),
              source -> BitSet.valueOf(source.readBytes())),
          leaf(
              Character.class,
              (value, sink) -> sink.writeUnsigned(value),
              in -> (char) in.readUnsigned()),
          leaf(
              Charset.class,
              (value, sink) -> sink.writeName(value.name()),
              source -> Charset.forName(source.readName())),
          leaf(
              Duration.class,
              (value, sink) -> sink.writeSigned(value.toNanos()),
              source -> Duration.ofNanos(source.readSigned())),
          leaf(
              Instant.class,
              (value, sink) -> sink.writeSigned(Duration.between(Instant.EPOCH, value).toNanos()),
              source -> Instant.EPOCH.plusNanos(source.readSigned())));

  private static <T> Map.Entry<Class<T>, FieldCodec> leaf(
      Class<T> type, BiConsumer<T, ByteSink> writer, Function<ByteSource, T> reader) {
    return Map.entry(
        type,
        new FieldCodec((value, sink) -> writer.accept(type.cast(value), sink), reader::apply));
  }

  void write(Object value, ByteSink sink) {
    writer.accept(value, sink);
  }

  Object read(ByteSource source) {
    return reader.apply(source);
  }

  FieldCodec orNull() {
    return new FieldCodec(
        (value, sink) -> {
          sink.writeBoolean(value != null);
          if (value != null) {
            write(value, sink);
          }
        },
        source -> source.readBoolean() ? read(source) : null);
  }

  /** The codec of a type that is written as another. */
  FieldCodec via(Function<Object, Object> toWritten, Function<Object, Object> fromWritten) {
    return new FieldCodec(
        (value, sink) -> write(toWritten.apply(value), sink), reader.andThen(fromWritten));
  }
}
