package org.geoquilt.client.read;

import com.google.common.base.Preconditions;
import com.google.common.base.Strings;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Geometry;
import org.wololo.flatgeobuf.GeometryConversions;
import org.wololo.flatgeobuf.PackedRTree;
import org.wololo.flatgeobuf.generated.ColumnType;
import org.wololo.flatgeobuf.generated.Crs;
import org.wololo.flatgeobuf.generated.Feature;
import org.wololo.flatgeobuf.generated.GeometryType;
import org.wololo.flatgeobuf.generated.Header;

/** FlatGeobuf: a magic number, a header, perhaps an index, then features, each after its size. */
final class FlatGeobufInput {
  private static final int MAGIC_BYTES = 8;

  private FlatGeobufInput() {}

  static void read(InputStream in, InputOptions hints, RowVisitor visitor) throws IOException {
    try {
      in.skipNBytes(MAGIC_BYTES);
      Header header = Header.getRootAsHeader(next(in).orElseThrow(EOFException::new));
      Objects.checkIndex(header.columnsLength(), header.getByteBuffer().capacity());
      Preconditions.checkArgument(header.indexNodeSize() != 1, "its index is damaged");
      Preconditions.checkArgument(
          !header.hasT() && !header.hasTm(), "its vertices have times, which no column can hold");
      if (header.indexNodeSize() > 0 && header.featuresCount() > 0) {
        in.skipNBytes(
            PackedRTree.calcSize(Math.toIntExact(header.featuresCount()), header.indexNodeSize()));
      }
      features(in, header, srid(header.crs(), hints), visitor);
    } catch (IndexOutOfBoundsException | BufferUnderflowException | ArithmeticException e) {
      throw new IOException("it is damaged", e);
    }
  }

  private static void features(InputStream in, Header header, int srid, RowVisitor visitor)
      throws IOException {
    List<Column> fields =
        IntStream.range(0, header.columnsLength())
            .mapToObj(header::columns)
            .map(column -> new Column(Strings.nullToEmpty(column.name()), typeOf(column.type())))
            .toList();
    visitor.heading(Heading.ofFeatures(fields));
    long count = 0;
    for (Optional<ByteBuffer> bytes = next(in); bytes.isPresent(); bytes = next(in)) {
      Feature feature = Feature.getRootAsFeature(bytes.get());
      List<String> values = values(feature, header);
      visitor.row(
          new InputRow(
              "feature " + ++count,
              values,
              () -> shape(feature, header, srid),
              _ -> srid,
              values::toString));
    }
    if (count < header.featuresCount()) {
      throw new EOFException(
          "it ends after " + count + " of " + header.featuresCount() + " features");
    }
  }

  private static Optional<ByteBuffer> next(InputStream in) throws IOException {
    byte[] prefix = in.readNBytes(Integer.BYTES);
    if (prefix.length == 0) {
      return Optional.empty();
    }
    int size = ByteBuffer.wrap(prefix).order(ByteOrder.LITTLE_ENDIAN).getInt();
    byte[] bytes = in.readNBytes(size);
    if (bytes.length < size) {
      throw new EOFException();
    }
    return Optional.of(ByteBuffer.wrap(bytes));
  }

  private static int srid(Crs crs, InputOptions hints) {
    if (crs == null) {
      return hints.sridOrLonLat();
    }
    if (crs.code() == 0 && crs.codeString() == null && crs.wkt() != null) {
      return hints.sridOfDefinition(crs.wkt());
    }
    String code = crs.code() == 0 ? crs.codeString() : String.valueOf(crs.code());
    return hints.sridOf(
        Objects.toString(crs.org(), "EPSG") + ":" + code, Objects.toString(crs.wkt(), ""));
  }

  private static Type typeOf(int type) {
    return switch (type) {
      case ColumnType.Bool -> Type.BOOLEAN;
      case ColumnType.Byte, ColumnType.UByte, ColumnType.Short, ColumnType.UShort, ColumnType.Int ->
          Type.INTEGER;
      case ColumnType.UInt, ColumnType.Long -> Type.BIGINT;
      case ColumnType.ULong -> Type.NUMERIC;
      case ColumnType.Float -> Type.REAL;
      case ColumnType.Double -> Type.DOUBLE;
      case ColumnType.String -> Type.TEXT;
      case ColumnType.Json -> Type.JSON;
      case ColumnType.Binary -> Type.BYTEA;
      // A date, or a timestamp with or without a zone.
      case ColumnType.DateTime -> Type.UNKNOWN;
      default -> throw new IllegalArgumentException("it has a column of unknown type " + type);
    };
  }

  private static List<String> values(Feature feature, Header header) {
    String[] values = new String[header.columnsLength()];
    if (feature.propertiesLength() > 0) {
      ByteBuffer in = feature.propertiesAsByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
      // Some writers pad the values with a byte.
      while (in.remaining() >= Short.BYTES) {
        int column = Objects.checkIndex(Short.toUnsignedInt(in.getShort()), values.length);
        values[column] = FieldText.of(value(in, header.columns(column).type()));
      }
    }
    return Arrays.asList(values);
  }

  private static Object value(ByteBuffer in, int type) {
    return switch (type) {
      case ColumnType.Bool -> in.get() != 0;
      case ColumnType.Byte -> in.get();
      case ColumnType.UByte -> Byte.toUnsignedInt(in.get());
      case ColumnType.Short -> in.getShort();
      case ColumnType.UShort -> Short.toUnsignedInt(in.getShort());
      case ColumnType.Int -> in.getInt();
      case ColumnType.UInt -> Integer.toUnsignedLong(in.getInt());
      case ColumnType.Long -> in.getLong();
      case ColumnType.ULong -> Long.toUnsignedString(in.getLong());
      case ColumnType.Float -> in.getFloat();
      case ColumnType.Double -> in.getDouble();
      case ColumnType.Binary -> TextFormat.print(Type.BYTEA, bytes(in));
      default -> FieldText.decode(bytes(in));
    };
  }

  private static byte[] bytes(ByteBuffer in) {
    int length = in.getInt();
    byte[] bytes = new byte[Objects.checkIndex(length, in.remaining() + 1)];
    in.get(bytes);
    return bytes;
  }

  private static Geometry shape(Feature feature, Header header, int srid) {
    try {
      var stored = feature.geometry();
      if (stored == null) {
        return null;
      }
      int kind =
          header.geometryType() == GeometryType.Unknown ? stored.type() : header.geometryType();
      requireRoom(stored, feature.getByteBuffer().capacity(), 0);
      return Geometries.withSrid(deserialize(stored, kind), srid);
    } catch (RuntimeException e) {
      // The library throws this very class for a curve, and JTS a subclass for an open ring.
      throw InputRow.bad("its geometry cannot be read: " + e.getMessage());
    }
  }

  /** The library does not know collections. */
  private static Geometry deserialize(org.wololo.flatgeobuf.generated.Geometry stored, int kind) {
    if (kind != GeometryType.GeometryCollection) {
      return GeometryConversions.deserialize(stored, kind);
    }
    return Geometries.factory(0)
        .createGeometryCollection(
            IntStream.range(0, stored.partsLength())
                .mapToObj(stored::parts)
                .map(part -> deserialize(part, part.type()))
                .toArray(Geometry[]::new));
  }

  /**
   * The library believes every count. So each must first be seen to fit in the feature's bytes, of
   * which this returns how many are left.
   */
  private static long requireRoom(
      org.wololo.flatgeobuf.generated.Geometry stored, long bytes, int depth) {
    long left =
        bytes
            - Double.BYTES * Integer.toUnsignedLong(stored.xyLength())
            - Integer.BYTES * Integer.toUnsignedLong(stored.endsLength())
            - Integer.BYTES * Integer.toUnsignedLong(stored.partsLength());
    Preconditions.checkArgument(
        left >= 0 && stored.xyLength() % 2 == 0 && depth <= Geometries.MAX_NESTING,
        "it is damaged");
    for (int vertex = 0; vertex < stored.zLength(); vertex++) {
      Dimensions.requireNumber(stored.z(vertex));
    }
    for (int vertex = 0; vertex < stored.mLength(); vertex++) {
      Dimensions.requireNumber(stored.m(vertex));
    }
    long start = 0;
    for (int ring = 0; ring < stored.endsLength(); start = stored.ends(ring++)) {
      Objects.checkFromToIndex(start, stored.ends(ring), stored.xyLength() / 2);
    }
    for (int part = 0; part < stored.partsLength(); part++) {
      left = requireRoom(stored.parts(part), left, depth + 1);
    }
    return left;
  }
}
