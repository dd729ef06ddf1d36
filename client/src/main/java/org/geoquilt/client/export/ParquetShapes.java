package org.geoquilt.client.export;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.BytesBuilder;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.export.ExportedShapes;
import org.geoquilt.expression.GeometryConversions;
import org.locationtech.jts.geom.Geometry;

/**
 * Turns a column's shapes into ISO's WKB, in longitude and latitude. Most need only lose their
 * SRID, and are never parsed.
 */
final class ParquetShapes {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle DOUBLE =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int HAS_SRID = 0x2000_0000;

  /** A shape begins with its byte order and its type. */
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final int POINT_BYTES = HEADER_BYTES + 2 * Double.BYTES;
  private static final int POINT = 1;
  private static final int LINE = 2;
  private static final int POLYGON = 3;
  private static final int MULTI_POLYGON = 6;

  private final String column;
  private final AddedDefinitions added;
  private final ExportedShapes seen;
  private GeometryConversions functions;

  ParquetShapes(String column, AddedDefinitions added, ExportedShapes seen) {
    this.column = column;
    this.added = added;
    this.seen = seen;
  }

  BlockColumn.Dictionary asWkb(BlockColumn shapes) {
    if (shapes instanceof BlockColumn.Points points) {
      return BlockValues.asDictionary(
          staysInPlace(points.srid()) ? plain(points) : converted(points));
    }
    BlockColumn.Dictionary given = BlockValues.asDictionary(shapes);
    BlockColumn.Bytes entries = given.entries();
    BytesBuilder wkb = new BytesBuilder(entries.size());
    for (int entry = 0; entry < entries.size(); entry++) {
      if (entries.isNull(entry)) {
        wkb.add(null);
      } else if (!addIfPlain(
          entries.data(), entries.offsets()[entry], entries.offsets()[entry + 1], wkb)) {
        wkb.add(converted((Geometry) BlockValues.get(Type.GEOMETRY, entries, entry)));
      }
    }
    return new BlockColumn.Dictionary(given.ids(), wkb.build());
  }

  private static boolean staysInPlace(int srid) {
    return srid == 0 || srid == Geometries.WGS_84;
  }

  private BlockColumn.Bytes plain(BlockColumn.Points points) {
    seen.addPlaced(column, points.srid());
    int[] offsets = new int[points.size() + 1];
    byte[] data = new byte[POINT_BYTES * points.size()];
    for (int row = 0; row < points.size(); row++) {
      int at = POINT_BYTES * row;
      data[at] = 1;
      data[at + 1] = POINT;
      DOUBLE.set(data, at + HEADER_BYTES, points.x()[row]);
      DOUBLE.set(data, at + HEADER_BYTES + Double.BYTES, points.y()[row]);
      offsets[row + 1] = at + POINT_BYTES;
    }
    return new BlockColumn.Bytes(offsets, data, null);
  }

  private BlockColumn.Bytes converted(BlockColumn.Points points) {
    BytesBuilder wkb = new BytesBuilder(points.size());
    for (int row = 0; row < points.size(); row++) {
      wkb.add(converted((Geometry) BlockValues.get(Type.GEOMETRY, points, row)));
    }
    return wkb.build();
  }

  private byte[] converted(Geometry shape) {
    seen.add(column, shape);
    functions = functions == null ? new GeometryConversions(added) : functions;
    return Ewkb.writeIso(functions.transform(shape, Geometries.WGS_84), ByteOrder.LITTLE_ENDIAN);
  }

  /** The server's EWKB is little-endian. */
  private boolean addIfPlain(byte[] ewkb, int from, int to, BytesBuilder wkb) {
    int flags = (int) INT.get(ewkb, from + 1);
    int skipped = (flags & HAS_SRID) == 0 ? 0 : Integer.BYTES;
    int srid = skipped == 0 ? 0 : (int) INT.get(ewkb, from + HEADER_BYTES);
    int type = flags & ~HAS_SRID;
    if (!staysInPlace(srid) || !beginsWithVertex(type, ewkb, from + HEADER_BYTES + skipped)) {
      return false;
    }
    seen.addPlaced(column, srid);
    byte[] own = Arrays.copyOfRange(ewkb, from + skipped, to);
    own[0] = 1;
    INT.set(own, 1, type);
    wkb.add(own);
    return true;
  }

  /** It is false for a collection, and for a type with a Z or an M. */
  private static boolean beginsWithVertex(int type, byte[] wkb, int body) {
    if (type == POINT) {
      return !Double.isNaN((double) DOUBLE.get(wkb, body));
    } else if (type < POINT || type > MULTI_POLYGON || (int) INT.get(wkb, body) == 0) {
      return false;
    }
    int first = body + Integer.BYTES;
    return type == LINE
        || (type == POLYGON
            ? (int) INT.get(wkb, first) > 0
            : beginsWithVertex((int) INT.get(wkb, first + 1), wkb, first + HEADER_BYTES));
  }
}
