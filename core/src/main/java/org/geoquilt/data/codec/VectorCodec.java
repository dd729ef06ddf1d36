package org.geoquilt.data.codec;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.PackedObjects;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.SharedValues;
import org.geoquilt.data.vector.Vector;

/**
 * The binary form of a vector. Lazy vectors are read, integers take only the bytes that their range
 * needs, and a dictionary travels with only the entries that its rows use.
 *
 * <pre>
 * vector := LONGS integers nulls | DOUBLES doubles nulls | OBJECTS values | DICTIONARY values ids
 *         | REPEATS values ids | POINTS doubles doubles srid
 *         | PACKED shapes? ids offsets bytes | DECIMALS scale vector
 * nulls  := false | true booleans
 * </pre>
 */
final class VectorCodec {
  private static final int LONGS = 0;
  private static final int DOUBLES = 1;
  private static final int OBJECTS = 2;
  private static final int DICTIONARY = 3;

  /** A dictionary that stands for a flat vector. */
  private static final int REPEATS = 4;

  private static final int POINTS = 5;
  private static final int PACKED = 6;
  private static final int DECIMALS = 7;

  private static final int ROWS_SAMPLED = 64;

  /** Points in runs of this length are smaller as a dictionary than as coordinates. */
  private static final int LONG_RUN = 8;

  private VectorCodec() {}

  static void write(Vector vector, ByteSink sink) {
    switch (vector) {
      case PackedObjects packed -> writePacked(packed.compact(), sink);
      case DecimalVector decimals -> {
        sink.writeUnsigned(DECIMALS);
        sink.writeUnsigned(decimals.scale());
        write(decimals.unscaled(), sink);
      }
      case LazyVector lazy -> writeLazy(lazy, sink);
      case DictionaryVector dictionary -> writeDictionary(dictionary, sink);
      case LongVector longs -> {
        sink.writeUnsigned(LONGS);
        ArrayCodec.writeLongs(longs.values(), sink);
        writeNulls(longs.nulls(), sink);
      }
      case DoubleVector doubles -> {
        sink.writeUnsigned(DOUBLES);
        ArrayCodec.writeDoubles(doubles.values(), sink);
        writeNulls(doubles.nulls(), sink);
      }
      case ObjectVector objects
          when repeatsObjects(objects.values()) || SharedValues.anyLarge(objects.values()) ->
          writeRepeats(objects.values(), sink);
      case ObjectVector objects -> {
        sink.writeUnsigned(OBJECTS);
        ValueCodec.writeAll(objects.values(), sink);
      }
    }
  }

  private static void writePacked(PackedObjects packed, ByteSink sink) {
    BlockColumn.Bytes entries = packed.values().entries();
    int length = entries.offsets()[entries.size()];
    sink.writeUnsigned(PACKED);
    sink.writeBoolean(packed.areShapes());
    ArrayCodec.writeInts(packed.values().ids(), sink);
    ArrayCodec.writeInts(entries.offsets(), sink);
    sink.writeUnsigned(length);
    sink.reserve(length).put(entries.data(), 0, length);
  }

  private static Vector readDecimals(ByteSource source) {
    int scale = source.readIndex();
    return new DecimalVector((LongVector) read(source), scale);
  }

  private static void writeLazy(LazyVector lazy, ByteSink sink) {
    PointColumn points = lazy.asPoints();
    if (points == null || hasLongRuns(points)) {
      write(lazy.loaded(), sink);
      return;
    }
    sink.writeUnsigned(POINTS);
    ArrayCodec.writeDoubles(points.x(), sink);
    ArrayCodec.writeDoubles(points.y(), sink);
    sink.writeSigned(points.srid());
  }

  private static boolean hasLongRuns(PointColumn points) {
    double[] x = points.x();
    double[] y = points.y();
    int runs = 0;
    for (int row = 0; row < x.length; row++) {
      runs += row == 0 || x[row] != x[row - 1] || y[row] != y[row - 1] ? 1 : 0;
    }
    return runs <= x.length / LONG_RUN;
  }

  /** So it is once a sort or a window has flattened what a join repeated. */
  private static boolean repeatsObjects(Object[] values) {
    if (values.length <= ROWS_SAMPLED) {
      return false;
    }
    Set<Object> sample = Collections.newSetFromMap(new IdentityHashMap<>(ROWS_SAMPLED));
    sample.addAll(Arrays.asList(values).subList(0, ROWS_SAMPLED));
    return sample.size() <= ROWS_SAMPLED / 2;
  }

  private static void writeRepeats(Object[] values, ByteSink sink) {
    DictionaryVector repeats = SharedValues.dictionaryOf(values);
    sink.writeUnsigned(REPEATS);
    ValueCodec.writeAll(((ObjectVector) repeats.dictionary()).values(), sink);
    ArrayCodec.writeInts(repeats.ids(), sink);
  }

  private static void writeDictionary(DictionaryVector vector, ByteSink sink) {
    if (vector.dictionary() instanceof LongVector || vector.dictionary() instanceof DoubleVector) {
      write(vector.flat(), sink);
      return;
    }
    DictionaryVector used = withoutUnusedEntries(vector);
    if (used.dictionary() instanceof ObjectVector entries) {
      sink.writeUnsigned(DICTIONARY);
      ValueCodec.writeAll(entries.values(), sink);
      ArrayCodec.writeInts(used.ids(), sink);
    } else {
      write(used.flat(), sink);
    }
  }

  private static DictionaryVector withoutUnusedEntries(DictionaryVector vector) {
    Int2IntOpenHashMap renumbered = new Int2IntOpenHashMap();
    renumbered.defaultReturnValue(-1);
    IntArrayList used = new IntArrayList();
    int[] ids = vector.ids().clone();
    for (int row = 0; row < ids.length; row++) {
      int id = ids[row];
      if (id >= 0) {
        int known = renumbered.putIfAbsent(id, used.size());
        ids[row] = known < 0 ? used.size() : known;
        if (known < 0) {
          used.add(id);
        }
      }
    }
    return new DictionaryVector(vector.dictionary().take(used.toIntArray()).flat(), ids);
  }

  private static void writeNulls(boolean[] nulls, ByteSink sink) {
    sink.writeBoolean(nulls != null);
    if (nulls != null) {
      ArrayCodec.writeBooleans(nulls, sink);
    }
  }

  static Vector read(ByteSource source) {
    int tag = source.readIndex();
    return switch (tag) {
      case LONGS -> new LongVector(ArrayCodec.readLongs(source), readNulls(source));
      case DOUBLES -> new DoubleVector(ArrayCodec.readDoubles(source), readNulls(source));
      case OBJECTS -> new ObjectVector(ValueCodec.readAll(source));
      case DICTIONARY ->
          new DictionaryVector(
              new ObjectVector(ValueCodec.readAll(source)), ArrayCodec.readInts(source));
      case REPEATS ->
          new ObjectVector(ValueCodec.readAll(source)).take(ArrayCodec.readInts(source)).flat();
      case POINTS ->
          new ComputedPoints(
              new PointColumn(
                  ArrayCodec.readDoubles(source),
                  ArrayCodec.readDoubles(source),
                  (int) source.readSigned()));
      case PACKED ->
          new PackedObjects(
              source.readBoolean(),
              new BlockColumn.Dictionary(
                  ArrayCodec.readInts(source),
                  new BlockColumn.Bytes(ArrayCodec.readInts(source), source.readBytes(), null)));
      case DECIMALS -> readDecimals(source);
      default -> throw new IllegalArgumentException("a vector with tag " + tag);
    };
  }

  private static boolean[] readNulls(ByteSource source) {
    return source.readBoolean() ? ArrayCodec.readBooleans(source) : null;
  }
}
