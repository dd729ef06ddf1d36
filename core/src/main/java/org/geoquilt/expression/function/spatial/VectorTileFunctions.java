package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.data.format.Json;
import org.geoquilt.data.format.MvtLayer;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.RowValue;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.TileGeometry;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Polygonal;

/** ST_AsMVTGeom and ST_AsMVT. As in PostGIS, NULL for an optional argument means its default. */
public final class VectorTileFunctions {
  private static final long DEFAULT_EXTENT = 4096;
  private static final long DEFAULT_BUFFER = 256;

  private VectorTileFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_asmvtgeom", GEOMETRY, Type.BOX2D)
        .optional(INTEGER, INTEGER, BOOLEAN)
        .returnsGivenNulls(GEOMETRY, row -> row.get(0) == null ? null : inTileUnits(row));
    // The aggregate is this function of all its rows.
    registry
        .define("st_asmvt", Type.RECORD_ARRAY)
        .optional(TEXT, INTEGER, TEXT, TEXT)
        .returnsGivenNulls(Type.BYTEA, VectorTileFunctions::tile);
  }

  private static Object optional(Arguments row, int index, Object otherwise) {
    return index < row.size() && row.get(index) != null ? row.get(index) : otherwise;
  }

  private static long extent(Arguments row) {
    long extent = (Long) optional(row, 2, DEFAULT_EXTENT);
    if (extent <= 0) {
      throw Arguments.invalid("the extent of a tile must be greater than 0");
    }
    return extent;
  }

  private static Geometry inTileUnits(Arguments row) {
    if (!(row.get(1) instanceof Box bounds && bounds.area() > 0)) {
      throw Arguments.invalid("ST_AsMVTGeom: the bounds must have a width and a height");
    }
    Geometry shape = row.shape(0);
    double extent = (double) extent(row);
    double across = extent / (bounds.maxX() - bounds.minX());
    double down = -extent / (bounds.maxY() - bounds.minY());
    Box box = Box.of(shape).inSinglePrecision();
    boolean isTiny =
        (box.maxX() - box.minX()) * across < 0.5 && (box.minY() - box.maxY()) * down < 0.5;
    if (isTiny && (shape instanceof Lineal || shape instanceof Polygonal)) {
      return null;
    }
    Geometry scaled =
        Geometries.move(
            shape,
            shape.getSRID(),
            vertex -> {
              vertex[0] = vertex[0] * across - bounds.minX() * across;
              vertex[1] = vertex[1] * down - bounds.maxY() * down;
              if (!Double.isFinite(vertex[0] + vertex[1])) {
                throw Arguments.invalid("ST_AsMVTGeom: a coordinate is not finite");
              }
            });
    double buffer = ((Long) optional(row, 3, DEFAULT_BUFFER)).doubleValue();
    boolean clips = optional(row, 4, 1L).equals(1L);
    return TileGeometry.fit(
        scaled, clips ? new Box(-buffer, -buffer, extent + buffer, extent + buffer) : null);
  }

  /** Rows without a shape are left out, and a tile without features has no bytes at all. */
  private static byte[] tile(Arguments call) {
    List<?> rows =
        ((List<?>) optional(call, 0, List.of())).stream().filter(Objects::nonNull).toList();
    if (rows.isEmpty()) {
      return new byte[0];
    }
    RowValue first = RowValue.of(rows.getFirst());
    int geometry = column(first, (String) optional(call, 3, null), "geometry", GEOMETRY::equals);
    int id =
        optional(call, 4, null) instanceof String name
            ? column(first, name, "integer", Type::isInteger)
            : -1;
    List<Integer> properties =
        IntStream.range(0, first.names().size())
            .filter(at -> at != geometry && at != id)
            .boxed()
            .toList();
    List<String> keys =
        properties.stream()
            .filter(at -> first.types().get(at) != Type.JSONB)
            .map(first.names()::get)
            .toList();
    MvtLayer layer = new MvtLayer((String) optional(call, 1, "default"), extent(call), keys);
    boolean hasFeature = false;
    for (Object row : rows) {
      List<?> values = RowValue.valuesOf(row);
      if (values.get(geometry) instanceof Geometry shape) {
        if (GeometryType.of(shape) == GeometryType.GEOMETRYCOLLECTION) {
          throw Arguments.invalid("ST_AsMVT takes no GeometryCollection; use ST_AsMVTGeom");
        }
        int key = 0;
        for (int at : properties) {
          if (first.types().get(at) == Type.JSONB) {
            addMembers(layer, values.get(at));
          } else {
            layer.property(key++, first.types().get(at), values.get(at));
          }
        }
        layer.feature(shape, id >= 0 && values.get(id) instanceof Long number ? number : -1);
        hasFeature = true;
      }
    }
    return hasFeature ? layer.finish() : new byte[0];
  }

  /** Returns the first column that has such a type and, unless that is null, this name. */
  private static int column(RowValue row, String name, String typeName, Predicate<Type> suits) {
    return IntStream.range(0, row.names().size())
        .filter(
            at ->
                suits.test(row.types().get(at))
                    && (name == null || name.equals(row.names().get(at))))
        .findFirst()
        .orElseThrow(
            () ->
                Arguments.invalid(
                    "ST_AsMVT: the rows have no %s column%s"
                        .formatted(typeName, name == null ? "" : " \"" + name + "\"")));
  }

  /** Each member of a jsonb object is a property by itself, unless it is null or nested. */
  private static void addMembers(MvtLayer layer, Object value) {
    if (value instanceof String json && Json.kind(json).equals("object")) {
      for (Json.Member member : Json.members(json)) {
        switch (Json.kind(member.value())) {
          case "string" -> layer.property(member.key(), TEXT, Json.asText(member.value()));
          case "boolean" ->
              layer.property(member.key(), BOOLEAN, TextFormat.parse(BOOLEAN, member.value()));
          case "number" -> {
            Long whole = Longs.tryParse(member.value().replaceFirst("\\.0+$", ""));
            Object number = whole != null ? (Object) whole : Double.valueOf(member.value());
            layer.property(member.key(), whole != null ? Type.BIGINT : Type.DOUBLE, number);
          }
          default -> {}
        }
      }
    }
  }
}
