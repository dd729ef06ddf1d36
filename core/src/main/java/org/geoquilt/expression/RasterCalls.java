package org.geoquilt.expression;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.raster.RasterAccessors;
import org.geoquilt.expression.ir.Expr;

/**
 * Builds the calls on rasters whose names geometries have too. Those that need only a raster's
 * outline become calls on that geometry, so every join and filter by place knows them already.
 */
public final class RasterCalls {
  private RasterCalls() {}

  static Expr hull(Expr raster) {
    return Expressions.resolved(RasterAccessors.HULL, List.of(raster));
  }

  /** Returns a condition that passes the same rows, with such intersections bare for a search. */
  public static Expr searchable(Expr condition) {
    List<Expr> terms = condition.conjuncts().stream().map(RasterCalls::bare).toList();
    return terms.equals(condition.conjuncts()) ? condition : Expr.and(terms);
  }

  private static Expr bare(Expr term) {
    return term instanceof Expr.Call(_, List<Expr> sides, _)
            && !sides.isEmpty()
            && sides.getFirst() instanceof Expr.Call test
            && test.function().equals("st_intersects")
            && term.equals(Expressions.call("is_true", test))
        ? test
        : term;
  }

  /** Returns null unless the call is one of those. */
  static Expr build(String name, List<Expr> arguments) {
    if (arguments.stream().noneMatch(argument -> argument.type() == Type.RASTER)) {
      return null;
    }
    return switch (name) {
      case "st_convexhull" -> arguments.size() == 1 ? hull(arguments.getFirst()) : null;
      case "st_envelope" -> ofHulls(RasterAccessors.ENVELOPE, arguments);
      case "st_srid", "&&", "~", "@" -> ofHulls(name, arguments);
      case "st_intersects" -> {
        if (arguments.size() > 2) {
          throw SqlException.unsupported(
              "ST_Intersects with a raster's band",
              "Leave it out, to compare the raster's outline.");
        }
        // In PostGIS, a raster and a geometry do not intersect if either is NULL.
        boolean mixed = arguments.stream().anyMatch(each -> each.type() != Type.RASTER);
        yield mixed
            ? Expressions.call("is_true", ofHulls(name, arguments))
            : ofHulls(name, arguments);
      }
      case "st_isempty", "st_asbinary" ->
          Expressions.resolved(RasterAccessors.PREFIX + name, arguments);
      default -> null;
    };
  }

  private static Expr ofHulls(String name, List<Expr> arguments) {
    return Expressions.resolved(
        name,
        arguments.stream()
            .map(
                each ->
                    each.type() == Type.RASTER
                        ? hull(each)
                        : Expressions.coerce(each, Type.GEOMETRY))
            .toList());
  }
}
