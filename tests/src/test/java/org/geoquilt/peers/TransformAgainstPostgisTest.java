package org.geoquilt.peers;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.crs.AreaOfUse;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.crs.ReferenceSystem;
import org.geoquilt.crs.Transformation;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every SRID that PostGIS has is within the documented tolerance of it, or is refused. */
@Tag("peers")
class TransformAgainstPostgisTest {
  private static final int WGS_84 = 4326;
  private static final String LON_LAT = "+proj=longlat +datum=WGS84";
  private static final double METRES_IN_A_DEGREE = 111_700;

  /** Points along each side of an area of use, and points anywhere on the globe. */
  private static final int LATTICE = 7;

  private static final int STRAYS = 8;

  /** The ordinates that come before those of the strays. */
  private static final int INSIDE = 2 * LATTICE * LATTICE;

  /** A point that PostGIS cannot transform becomes NaN. */
  private static final String SETUP =
      """
      CREATE FUNCTION moved(xy float8[], source int, target int) RETURNS float8[] LANGUAGE plpgsql AS $$
      DECLARE point geometry;
      BEGIN
        FOR i IN 1 .. cardinality(xy) BY 2 LOOP
          CONTINUE WHEN xy[i] = 'NaN';
          BEGIN
            point := ST_Transform(ST_Point(xy[i], xy[i + 1], source), target);
            xy[i] := ST_X(point);
            xy[i + 1] := ST_Y(point);
          EXCEPTION WHEN OTHERS THEN
            xy[i] := 'NaN';
          END;
        END LOOP;
        RETURN xy;
      END $$
      """;

  private static final String UNITS =
      """
      SELECT srid, CASE WHEN proj4text ~ 'longlat' THEN 0
        ELSE coalesce(substring(proj4text FROM 'to_meter=(\\S+)')::float8,
          CASE substring(proj4text FROM ' .units=(\\S+)') WHEN 'ch' THEN 20.2 WHEN 'km' THEN 1000 ELSE 1 END) END
      FROM spatial_ref_sys
      """;

  /** The metres in a unit of each system, or more; zero for an angle. */
  private static final Map<Integer, Double> METRES = new TreeMap<>();

  private static Postgis postgis;

  private record Pair(int source, int target) {
    Pair reversed() {
      return new Pair(/* source= */ target, /* target= */ source);
    }
  }

  @BeforeAll
  static void start() throws SQLException {
    postgis = new Postgis();
    try (Connection connection = postgis.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(SETUP);
      try (ResultSet rows = statement.executeQuery(UNITS)) {
        while (rows.next()) {
          METRES.put(rows.getInt(1), rows.getDouble(2));
        }
      }
    }
  }

  @AfterAll
  static void stop() {
    postgis.close();
  }

  @Test
  void everySystemFromAndToWgs84() {
    List<Pair> pairs =
        METRES.keySet().stream()
            .filter(srid -> srid != WGS_84)
            .map(srid -> new Pair(WGS_84, srid))
            .toList();
    assertThat(compare(pairs)).as("systems that are answered").isGreaterThan(8_000);
  }

  @Test
  void systemsThatShareAPlace() {
    Map<Integer, AreaOfUse> areas = new TreeMap<>();
    METRES.keySet().forEach(srid -> area(srid).ifPresent(area -> areas.put(srid, area)));
    // Drawn by datum, or nearly all would be zones of the United States.
    List<List<Integer>> datums =
        List.copyOf(
            areas.keySet().stream()
                .collect(groupingBy(srid -> datum(srid), TreeMap::new, toList()))
                .values());
    Random random = new Random(1);
    List<Pair> pairs = new ArrayList<>();
    while (pairs.size() < Integer.getInteger("pairs", 1_000)) {
      int source = any(any(datums, random), random);
      int target = any(any(datums, random), random);
      double[] centre = place(areas.get(target), 0.5, 0.5);
      AreaOfUse area = areas.get(source);
      if (source != target
          && area.width() < 360
          && holding(centre[0], centre[1]).test(area)
          && isAnswered(new Pair(source, target))) {
        pairs.add(new Pair(source, target));
      }
    }
    compare(pairs);
  }

  @Test
  void everySystemPairedWithAText() throws SQLException {
    List<String> differences = new ArrayList<>();
    try (Connection connection = postgis.connect();
        PreparedStatement moved =
            connection.prepareStatement(
                "SELECT ST_X(p), ST_Y(p) FROM ST_Transform(ST_Point(?, ?), ?::text, ?::int) p")) {
      for (int srid : METRES.keySet()) {
        if (isAnswered(() -> Transformation.between(LON_LAT, CrsTables.projText(srid)))
            && isAnswered(new Pair(srid, srid))) {
          double[] point = Arrays.copyOf(place(area(srid).orElseThrow(), 0.4, 0.6), 3);
          moved.setDouble(1, point[0]);
          moved.setDouble(2, point[1]);
          moved.setString(3, LON_LAT);
          moved.setInt(4, srid);
          Transformation.between(LON_LAT, CrsTables.projText(srid)).apply(point);
          try (ResultSet row = moved.executeQuery()) {
            row.next();
            double metres = distance(srid, point, row.getDouble(1), row.getDouble(2));
            if (!(metres <= tolerance(new Pair(WGS_84, srid)))) {
              differences.add(srid + " by " + metres + " m");
            }
          }
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private static double tolerance(Pair pair) {
    return datum(pair.source) == datum(pair.target) ? 0.001 : 1;
  }

  private static <T> T any(List<T> list, Random random) {
    return list.get(random.nextInt(list.size()));
  }

  private static int datum(int srid) {
    return ReferenceSystem.of(srid).datum();
  }

  /** Fails if any pair differs, and tells how many were not refused. */
  private static long compare(List<Pair> pairs) {
    List<Pair> answered =
        pairs.parallelStream().filter(TransformAgainstPostgisTest::isAnswered).toList();
    int shares = Math.min(8, Runtime.getRuntime().availableProcessors());
    List<String> differences =
        IntStream.range(0, shares)
            .parallel()
            .mapToObj(share -> differences(answered, share, shares))
            .flatMap(List::stream)
            .toList();
    System.out.printf("%d of %d are answered%n", answered.size(), pairs.size());
    assertThat(String.join("\n", differences)).isEmpty();
    return answered.size();
  }

  private static List<String> differences(List<Pair> pairs, int share, int shares) {
    List<String> found = new ArrayList<>();
    try (Connection connection = postgis.connect();
        PreparedStatement moved = connection.prepareStatement("SELECT moved(?, ?, ?)")) {
      for (int i = share; i < pairs.size(); i += shares) {
        Pair pair = pairs.get(i);
        Pair back = pair.reversed();
        double[] places = places(pair.target);
        double[] start = move(moved, places, new Pair(WGS_84, pair.source));
        double[] there = move(moved, start, pair);
        found.add(difference(pair, places, start, there));
        double[] again = move(moved, there, back);
        for (int stray = INSIDE; stray < again.length; stray += 2) {
          double[] returned = {again[stray], again[stray + 1]};
          if (!(distance(pair.source, returned, start[stray], start[stray + 1]) < 10_000)) {
            // The projection has folded over there, so that the way back is not defined.
            again[stray] = Double.NaN;
          }
        }
        found.add(difference(back, places, there, again));
      }
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
    return found.stream().filter(Objects::nonNull).toList();
  }

  /**
   * The first point that differs. An error is none outside either area of use, nor is a refusal
   * between two other datums than WGS 84.
   */
  private static String difference(Pair pair, double[] places, double[] given, double[] expected) {
    Transformation transformation = Transformation.between(pair.source, pair.target);
    double tolerance = tolerance(pair);
    List<AreaOfUse> areas =
        List.of(area(pair.source).orElseThrow(), area(pair.target).orElseThrow());
    for (int i = 0; i < given.length; i += 2) {
      boolean stray = areas.stream().anyMatch(not(holding(places[i], places[i + 1])));
      if (!Double.isFinite(expected[i])) {
        continue;
      }
      double[] point = {given[i], given[i + 1], 0};
      try {
        transformation.apply(point);
      } catch (SqlException e) {
        boolean direct = datum(pair.source) != WGS_84 && datum(pair.target) != WGS_84;
        if (stray || (direct && e.state() == SqlState.FEATURE_NOT_SUPPORTED)) {
          continue;
        }
        point[0] = Double.NaN;
      }
      double metres = distance(pair.target, point, expected[i], expected[i + 1]);
      double billionth = 1e-9 * METRES.get(pair.target) * Math.hypot(expected[i], expected[i + 1]);
      if (!(metres <= (stray && billionth > tolerance ? billionth : tolerance))) {
        return "%s %s: (%s %s) is %.4g m from PostGIS's (%s %s)"
            .formatted(
                stray ? "outside" : "inside",
                pair,
                given[i],
                given[i + 1],
                metres,
                expected[i],
                expected[i + 1]);
      }
    }
    return null;
  }

  private static double distance(int srid, double[] point, double x, double y) {
    double unit = METRES.get(srid);
    return unit > 0
        ? unit * Math.hypot(point[0] - x, point[1] - y)
        : METRES_IN_A_DEGREE
            * Math.hypot((point[0] - x) * Math.cos(Math.toRadians(y)), point[1] - y);
  }

  private static double[] move(PreparedStatement moved, double[] points, Pair pair)
      throws SQLException {
    moved.setObject(1, points);
    moved.setInt(2, pair.source);
    moved.setInt(3, pair.target);
    try (ResultSet row = moved.executeQuery()) {
      row.next();
      return Arrays.stream((Double[]) row.getArray(1).getArray()).mapToDouble(d -> d).toArray();
    }
  }

  /** One at random in each cell of a lattice over the area of use, and then the strays. */
  private static double[] places(int srid) {
    Random random = new Random(srid * 7919L);
    AreaOfUse area = area(srid).orElseThrow();
    AreaOfUse world = area(WGS_84).orElseThrow();
    return IntStream.range(0, LATTICE * LATTICE + STRAYS)
        .mapToObj(
            i ->
                i < LATTICE * LATTICE
                    ? place(
                        area,
                        (i % LATTICE + random.nextDouble()) / LATTICE,
                        (Math.floorDiv(i, LATTICE) + random.nextDouble()) / LATTICE)
                    : place(world, random.nextDouble(), random.nextDouble()))
        .flatMapToDouble(Arrays::stream)
        .toArray();
  }

  private static double[] place(AreaOfUse area, double east, double north) {
    return new double[] {
      Math.IEEEremainder(area.west() + east * area.width(), 360),
      area.south() + north * (area.north() - area.south())
    };
  }

  private static Predicate<AreaOfUse> holding(double longitude, double latitude) {
    return area ->
        (longitude - area.west() + 360) % 360 < area.width()
            && latitude > area.south()
            && latitude < area.north();
  }

  private static Optional<AreaOfUse> area(int srid) {
    return isAnswered(new Pair(srid, srid))
        ? Optional.of(ReferenceSystem.of(srid).area())
        : Optional.empty();
  }

  private static boolean isAnswered(Pair pair) {
    return Stream.of(pair, pair.reversed())
        .allMatch(way -> isAnswered(() -> Transformation.between(way.source, way.target)));
  }

  private static boolean isAnswered(Runnable attempt) {
    try {
      attempt.run();
      return true;
    } catch (SqlException e) {
      assertThat(e.state()).as(e.getMessage()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
      return false;
    }
  }
}
