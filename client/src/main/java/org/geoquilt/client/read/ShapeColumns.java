package org.geoquilt.client.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Geometry;

/**
 * The columns of a table that make its geometry.
 *
 * @param positions none; or one of WKT or hexadecimal WKB; or a longitude and a latitude
 * @param srid of the shapes that do not carry their own
 */
record ShapeColumns(List<Integer> positions, int srid) {
  private static final List<String> SHAPES =
      List.of("wkt", "geom", "geometry", "the_geom", "wkb_geometry");
  private static final List<String> LONGITUDES =
      List.of("decimallongitude", "longitude", "lon", "lng", "long");
  private static final List<String> LATITUDES = List.of("decimallatitude", "latitude", "lat");

  static ShapeColumns find(List<String> names, InputOptions hints) {
    List<Integer> shape = first(names, SHAPES).stream().toList();
    Optional<List<Integer>> pair =
        pair(names, LONGITUDES, LATITUDES).or(() -> pair(names, List.of("x"), List.of("y")));
    List<Integer> named =
        Stream.of(hints.wkt(), hints.longitude(), hints.latitude())
            .filter(Objects::nonNull)
            .map(name -> position(names, name))
            .toList();
    List<Integer> guessed = shape.isEmpty() ? pair.orElse(shape) : shape;
    return new ShapeColumns(named.isEmpty() ? guessed : named, hints.sridOrLonLat());
  }

  private static Optional<List<Integer>> pair(
      List<String> names, List<String> across, List<String> up) {
    return first(names, across).flatMap(x -> first(names, up).map(y -> List.of(x, y)));
  }

  private static int position(List<String> names, String name) {
    return names.contains(name)
        ? names.indexOf(name)
        : first(names, List.of(name))
            .orElseThrow(
                () -> new IllegalArgumentException("no column \"" + name + "\" among " + names));
  }

  private static Optional<Integer> first(List<String> names, List<String> wanted) {
    return wanted.stream()
        .flatMap(
            name ->
                IntStream.range(0, names.size())
                    .filter(at -> names.get(at).strip().equalsIgnoreCase(name))
                    .boxed())
        .findFirst();
  }

  void announce(List<Column> columns, RowVisitor visitor) {
    visitor.geometryFields(positions.stream().map(columns::get).toList());
    visitor.heading(others(columns), !positions.isEmpty());
  }

  InputRow row(String place, List<String> values, Supplier<String> original) {
    List<String> ordered = others(values);
    positions.forEach(at -> ordered.add(values.get(at)));
    return new InputRow(place, ordered, () -> shape(values), original);
  }

  private <T> List<T> others(List<T> all) {
    List<T> others = new ArrayList<>(all.size());
    for (int at = 0; at < all.size(); at++) {
      if (!positions.contains(at)) {
        others.add(all.get(at));
      }
    }
    return others;
  }

  private Geometry shape(List<String> values) {
    String first = positions.isEmpty() ? null : values.get(positions.getFirst());
    String last = positions.isEmpty() ? null : values.get(positions.getLast());
    if (first == null && last == null) {
      return null;
    }
    if (first == null || last == null) {
      throw InputRow.bad("only one of longitude and latitude is given");
    }
    if (positions.size() == 2) {
      return Geometries.point(number(first), number(last), srid);
    }
    String withoutByteaPrefix = first.startsWith("\\x") ? first.substring(2) : first;
    Geometry shape = (Geometry) TextFormat.parse(Type.GEOMETRY, withoutByteaPrefix);
    return shape.getSRID() == 0 ? Geometries.withSrid(shape, srid) : shape;
  }

  private static double number(String text) {
    return (Double) TextFormat.parse(Type.DOUBLE, text);
  }
}
