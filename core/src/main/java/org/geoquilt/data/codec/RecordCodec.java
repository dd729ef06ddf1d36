package org.geoquilt.data.codec;

import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Serialisation by reflection: turns a tree of records into bytes and back: plans and messages.
 * Nothing that outlives a process may be written so, since the bytes depend on Java names.
 *
 * <p>A component may be a record, a sealed interface of records, an enum, a {@code List}, {@code
 * Set}, {@code Map}, {@code Optional} or array of those, a {@code Vector} (and so a {@code Batch}),
 * an {@code Object} that holds a boxed SQL value, or one of the leaves that {@link FieldCodec}
 * lists. Any reference may be null. Reading calls the canonical constructors, so records validate
 * themselves, and never makes a class that the declared types do not name.
 *
 * <p>The bytes start with a fingerprint of the declarations, so what another version wrote in
 * another shape is refused, never misread.
 */
public final class RecordCodec<T> {
  private static final ClassValue<RecordCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected RecordCodec<?> computeValue(Class<?> type) {
          return new RecordCodec<>(type);
        }
      };

  private final Class<T> type;
  private final FieldCodec codec;
  private final int fingerprint;

  private RecordCodec(Class<T> type) {
    RecordShape shape = new RecordShape(type);
    this.type = type;
    codec = shape.codec();
    fingerprint = shape.fingerprint();
  }

  /** The codec of a class, made once. Throws if any type within it has no binary form. */
  @SuppressWarnings("unchecked")
  public static <T> RecordCodec<T> of(Class<T> type) {
    return (RecordCodec<T>) CODECS.get(type);
  }

  /** It differs between releases if the bytes do. */
  public int fingerprint() {
    return fingerprint;
  }

  public byte[] encode(T value) {
    return write(value).toBytes();
  }

  /** Gives out the same bytes in pieces, so that they are never all in the heap. */
  public void encode(T value, Consumer<byte[]> pieces) {
    write(value).forEachPiece(pieces);
  }

  private ByteSink write(T value) {
    ByteSink sink = new ByteSink();
    sink.reserve(Integer.BYTES).putInt(fingerprint);
    codec.write(value, sink);
    return sink;
  }

  /** The value, or XX001 if the bytes are not one of this version. */
  public T decode(byte[] bytes) {
    ByteSource source = new ByteSource(bytes);
    if (bytes.length < Integer.BYTES || source.require(Integer.BYTES).getInt() != fingerprint) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "a " + type.getSimpleName() + " is in a format that this version of Geoquilt cannot read",
          "Run the same version on every node, and the one that wrote the data.",
          null);
    }
    try {
      T value = type.cast(codec.read(source));
      if (!source.isFinished()) {
        throw new IllegalArgumentException("bytes are left over");
      }
      return value;
    } catch (RuntimeException e) {
      // A checkpoint may stop any loop: for lack of resources, on request, or for a failed node.
      if (e instanceof SqlException stop && stop.state().code().matches("5[378].*")) {
        throw stop;
      }
      throw new SqlException(
          SqlState.DATA_CORRUPTED, "a " + type.getSimpleName() + " is damaged: " + e, null, e);
    }
  }
}
