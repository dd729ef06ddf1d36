package org.geoquilt.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;

/** Random conditions on the tables of a query. */
final class Conditions {
  private final RandomGenerator random;
  private final ShapeDomain domain;
  private final Dialect dialect;
  private final Predicates predicates = new Predicates();

  Conditions(RandomGenerator random, ShapeDomain domain, Dialect dialect) {
    this.random = random;
    this.domain = domain;
    this.dialect = dialect;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** What joins two groups of tables. A second link to another table closes a cycle. */
  List<Term<Boolean>> between(List<Alias> left, List<Alias> right) {
    List<Term<Boolean>> terms = new ArrayList<>();
    Alias near = random.nextBoolean() ? left.getLast() : pick(left);
    boolean spanning =
        left.size() + right.size() > 2
            && random.nextInt(15) == 0
            && Stream.concat(left.stream(), right.stream())
                .allMatch(alias -> alias.table().hasGeometry());
    Term<Boolean> link =
        spanning
            ? spatial(eitherShape(left), eitherShape(right), List.of(near, pick(right)))
            : link(near, pick(right));
    terms.add(random.nextInt(25) == 0 ? Term.either(link, link(pick(left), pick(right))) : link);
    if (random.nextInt(left.size() > 1 ? 5 : 12) == 0) {
      terms.add(link(pick(left), pick(right)));
    }
    if (random.nextInt(5) == 0) {
      terms.add(pick(left).n().with(pick(right).id(), "%s <= %s", (n, id) -> n <= id));
    }
    if (random.nextInt(8) == 0) {
      terms.add(on(pick(random.nextBoolean() ? left : right)));
    }
    Collections.shuffle(terms, random);
    return terms;
  }

  /** An operand that reads two tables, if there are two. */
  private Term<Geometry> eitherShape(List<Alias> aliases) {
    Term<Geometry> first = aliases.getFirst().geom();
    Term<Geometry> last = aliases.getLast().geom();
    return new Term<>(
        "coalesce(%s, %s)".formatted(first.sql(), last.sql()),
        tuple -> first.of(tuple) != null ? first.of(tuple) : last.of(tuple));
  }

  Term<Boolean> equality(Alias first, Alias second) {
    return first.n().with(random.nextBoolean() ? second.n() : second.id(), "%s = %s", Long::equals);
  }

  private Term<Boolean> link(Alias first, Alias second) {
    if (!first.table().hasGeometry() || !second.table().hasGeometry() || random.nextInt(40) == 0) {
      return equality(first, second);
    }
    boolean geodesic =
        domain.isGlobe && first.table().suitsGeography() && second.table().suitsGeography();
    boolean twoLines = !first.table().hasOnlyPoints() && !second.table().hasOnlyPoints();
    return geodesic && !(twoLines && dialect == Dialect.POSTGIS) && random.nextInt(5) > 0
        ? withinMetres(first, second)
        : spatial(geometry(first), geometry(second), List.of(first, second));
  }

  private Term<Boolean> withinMetres(Alias first, Alias second) {
    if (first.table().isOffTheLattice() != second.table().isOffTheLattice()
        && random.nextInt(3) == 0) {
      return first
          .geom()
          .with(
              second.geom(),
              "ST_Intersects(%s::geography, %s::geography)",
              (a, b) -> Objects.equals(predicates.metresOnSphere(a, b), 0.0));
    }
    Term<Double> limit =
        steps(List.of(first, second)).map("%s * 450000 + 900", steps -> steps * 450_000 + 900.0);
    String call = "ST_DWithin(%s::geography, %s::geography";
    if (first.table().hasOnlyPoints() && second.table().hasOnlyPoints()) {
      return within(call, predicates::metres, first.geom(), second.geom(), limit);
    }
    Term<Double> onSphere = limit.map("%s, false", metres -> metres);
    return within(call, predicates::metresOnSphere, first.geom(), second.geom(), onSphere);
  }

  /** A condition on one table. */
  Term<Boolean> on(Alias alias) {
    long bound = random.nextInt(1, 5);
    return switch (random.nextInt(alias.table().hasGeometry() ? 7 : 4)) {
      case 0 -> alias.n().map("%s < " + bound, n -> n < bound);
      case 1 -> alias.id().map("%s >= " + bound, id -> id >= bound);
      case 2 -> alias.serial().map("%s %% 5 <> " + bound, serial -> serial % 5 != bound);
      case 3 ->
          new Term<>(
              "coalesce(%s, 9) > %d".formatted(alias.n().sql(), bound),
              tuple -> alias.n().of(tuple) == null || alias.n().of(tuple) > bound);
      default ->
          random.nextInt(3) == 0 && hasCoordinates(alias) ? coordinate(alias) : window(alias);
    };
  }

  private static boolean hasCoordinates(Alias alias) {
    return alias.table().rows.stream()
        .allMatch(row -> row.geom() == null || row.geom() instanceof Point);
  }

  private Term<Boolean> coordinate(Alias alias) {
    Coordinate corner = domain.shape().getCoordinate();
    boolean isX = random.nextBoolean();
    double bound = isX ? corner.x : corner.y;
    Term<Double> own =
        alias
            .geom()
            .map(
                isX ? "ST_X(%s)" : "ST_Y(%s)",
                point -> point.isEmpty() ? null : point.getCoordinate().getOrdinate(isX ? 0 : 1));
    String constant = "'" + bound + "'::float8";
    return switch (random.nextInt(3)) {
      case 0 -> own.map("%s <= " + constant, value -> value <= bound);
      case 1 -> own.map(constant + " < %s", value -> bound < value);
      default -> own.map("%s = " + constant, value -> value == bound);
    };
  }

  private Term<Boolean> window(Alias alias) {
    Geometry shape = random.nextBoolean() ? domain.any() : domain.shape().getEnvelope();
    Term<Geometry> constant =
        new Term<>("'" + GeneratedTable.hex(shape) + "'::geometry", _ -> shape);
    Term<Boolean> inside = spatial(geometry(alias), constant, List.of(alias));
    return random.nextInt(3) == 0 ? inside.map("NOT (%s)", truth -> !truth) : inside;
  }

  /** The distance by which one table looks for its nearest rows of another, if it can. */
  Term<Double> nearness(Alias probe, Alias match) {
    boolean possible =
        dialect == Dialect.POSTGIS
            ? probe.table().hasOnlyPoints() && match.table().hasOnlyPoints()
            : probe.table().hasGeometry() && match.table().hasGeometry();
    if (!possible) {
      return null;
    } else if (match.table().isOffTheLattice() && probe.table().suitsGeography()) {
      return match
          .geom()
          .with(probe.geom(), "%s::geography <-> %s::geography", predicates::metresOnSphere);
    }
    Term<Geometry> from = dialect == Dialect.POSTGIS ? probe.geom() : geometry(probe);
    Term<Geometry> to = dialect == Dialect.POSTGIS ? match.geom() : geometry(match);
    return random.nextBoolean()
        ? from.with(to, "%s <-> %s", predicates::distance)
        : to.with(from, "%s <-> %s", predicates::distance);
  }

  private Term<Geometry> geometry(Alias alias) {
    return switch (random.nextInt(dialect == Dialect.POSTGIS ? 4 : 0, 24)) {
      case 0, 1 -> withNaN(alias);
      case 2, 3 -> collected(alias);
      case 4, 5, 6 -> alias.spare();
      default -> alias.geom();
    };
  }

  /** In some rows a point with a NaN, which no table can hold. */
  private Term<Geometry> withNaN(Alias alias) {
    Coordinate at = domain.point().getCoordinate().copy();
    at.setOrdinate(random.nextInt(2), Double.NaN);
    Geometry nowhere = new GeometryFactory().createPoint(at);
    return new Term<>(
        "CASE %s WHEN 2 THEN ST_Point('%s', '%s') ELSE %s END"
            .formatted(alias.n().sql(), at.x, at.y, alias.geom().sql()),
        tuple -> Objects.equals(alias.n().of(tuple), 2L) ? nowhere : alias.geom().of(tuple));
  }

  /** With a polygon that it may overlap. Two polygons make a multipolygon that is not valid. */
  private Term<Geometry> collected(Alias alias) {
    Geometry area = domain.largeArea();
    String call = "CASE WHEN %1$s IS NOT NULL THEN ST_Collect(ST_Force2D(%1$s), ST_Force2D('";
    return alias
        .geom()
        .map(
            call + GeneratedTable.hex(area) + "'::geometry)) END",
            shape -> predicates.collect(shape, area));
  }

  private Term<Boolean> spatial(Term<Geometry> one, Term<Geometry> other, List<Alias> aliases) {
    boolean swapped = random.nextBoolean();
    Term<Geometry> first = swapped ? other : one;
    Term<Geometry> second = swapped ? one : other;
    int choice = random.nextInt(20);
    if (choice < 1) {
      return first.with(second, "%s && %s", Predicates::boxesMeet);
    } else if (choice < 5) {
      double step = domain.unit() * (dialect == Dialect.POSTGIS ? 0.7371 : 0.5);
      Term<Double> limit = steps(aliases).map("%s * " + step + "::float8", steps -> steps * step);
      return within("ST_DWithin(%s, %s", predicates::distance, first, second, limit);
    }
    String name = choice < 13 ? "Intersects" : pick(Predicates.TOPOLOGICAL);
    Term<Boolean> relation = relation(name, first, second);
    return choice == 19
        ? Term.either(relation, relation(pick(Predicates.TOPOLOGICAL), second, first))
        : relation;
  }

  private Term<Boolean> relation(String name, Term<Geometry> first, Term<Geometry> second) {
    return first.with(second, "ST_" + name + "(%s, %s)", (a, b) -> predicates.holds(name, a, b));
  }

  /** A small number: a constant, a column of either side, or the sum of one from each. */
  private Term<Long> steps(List<Alias> aliases) {
    if (random.nextInt(8) == 0) {
      return aliases
          .getFirst()
          .n()
          .with(aliases.getLast().n().map("(%s + 1)", n -> n + 1), "(%s + %s)", Long::sum);
    }
    long constant = random.nextInt(dialect == Dialect.POSTGIS ? 1 : 0, 6);
    return random.nextBoolean()
        ? new Term<>(Long.toString(constant), _ -> constant)
        : pick(aliases).n().map("(%s + 1)", n -> n + 1);
  }

  private static Term<Boolean> within(
      String call,
      BiFunction<Geometry, Geometry, Double> measure,
      Term<Geometry> first,
      Term<Geometry> second,
      Term<Double> limit) {
    return first
        .with(
            second,
            call,
            (a, b) -> Objects.requireNonNullElse(measure.apply(a, b), Double.POSITIVE_INFINITY))
        .with(limit, "%s, %s)", (distance, most) -> distance <= most);
  }
}
