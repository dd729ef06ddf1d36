package org.geoquilt.plan;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.raster.RasterStatistics;

/**
 * The overload of an aggregate that PostgreSQL would choose. Arguments must be cast to exactly the
 * parameters' types.
 *
 * <p>{@code percentile_cont(f) WITHIN GROUP (ORDER BY x)} has the arguments {@code (x, f)} and is
 * ordered by {@code x}; so is {@code percentile_disc}.
 */
public record AggregateSignature(List<Type> parameters, Type result) {
  private static final Set<String> NAMES =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "var_pop",
          "var_samp",
          "variance",
          "stddev_pop",
          "stddev_samp",
          "stddev",
          "covar_pop",
          "covar_samp",
          "corr",
          "regr_slope",
          "regr_intercept",
          "regr_r2",
          "mode",
          "st_makeline",
          "string_agg",
          "array_agg",
          "percentile_cont",
          "percentile_disc",
          "any_value",
          "st_union",
          "st_collect",
          "st_extent",
          RasterStatistics.AGGREGATE);

  /** Whether a function of this name, in lower case, and this many arguments is an aggregate. */
  public static boolean isAggregate(String name, int argumentCount) {
    return NAMES.contains(name)
        && (!name.startsWith("st_")
            || argumentCount == 1
            || name.equals(RasterStatistics.AGGREGATE));
  }

  /** Whether its result is sure to be the same in whatever order the rows come. */
  public static boolean isOrderInsensitive(String name) {
    return switch (name) {
      case "count",
          AggregateCall.WEIGHTED_COUNT,
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or" ->
          true;
      default -> false;
    };
  }

  /** Whether its result lists its rows in the order in which it is given them. */
  public static boolean isOrderSensitive(String name) {
    return switch (name) {
      case "array_agg", "string_agg", "st_collect", "st_makeline" -> true;
      default -> false;
    };
  }

  /** Whether its result is sure to be the same however often each row comes. */
  public static boolean isDuplicateInsensitive(String name) {
    return switch (name) {
      case "min", "max", "bool_and", "bool_or", "every", "st_extent", "any_value" -> true;
      default -> false;
    };
  }

  /** Whether its result is sure to be the same without the rows whose first argument is NULL. */
  public static boolean skipsNulls(String name) {
    return switch (name) {
      case "count", "sum", "avg", "min", "max", "bool_and", "bool_or", "string_agg" -> true;
      default -> false;
    };
  }

  /** Chooses the overload, or fails with SQLSTATE 42883. */
  public static AggregateSignature resolve(String name, List<Type> arguments) {
    AggregateSignature signature =
        switch (arguments.size()) {
          case 0 -> name.equals("count") ? new AggregateSignature(List.of(), Type.BIGINT) : null;
          case 1 -> unary(name, arguments.getFirst());
          case 2 -> binary(name, arguments.getFirst(), arguments.getLast());
          default -> null;
        };
    if (name.startsWith("st_") && (!NAMES.contains(name) || arguments.contains(Type.RASTER))) {
      throw SqlException.unsupported("the function " + name);
    }
    if (signature == null) {
      String types = arguments.stream().map(Type::sqlName).collect(Collectors.joining(", "));
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function " + name + "(" + types + ") does not exist");
    }
    return signature;
  }

  private static AggregateSignature unary(String name, Type given) {
    Type type = given == Type.UNKNOWN ? Type.TEXT : given;
    return switch (name) {
      case "count" -> of(type, Type.BIGINT);
      case "mode", "any_value" -> of(type, type);
      case "array_agg" -> of(type, type.aggregated());
      case "sum" -> of(type, sumOf(type));
      case "avg" -> of(type, type == Type.INTERVAL ? type : meanOf(type));
      case "var_pop", "var_samp", "variance", "stddev_pop", "stddev_samp", "stddev" ->
          of(type, meanOf(type));
      case "min", "max" -> extreme(type.isString() && type != Type.BPCHAR ? Type.TEXT : type);
      case "bool_and", "bool_or", "every" -> only(Type.BOOLEAN, given, Type.BOOLEAN);
      case "st_union", "st_makeline", "st_collect" -> only(Type.GEOMETRY, given, Type.GEOMETRY);
      case RasterStatistics.AGGREGATE -> only(Type.DOUBLE_ARRAY, given, Type.RECORD);
      case "st_extent" -> only(Type.GEOMETRY, given, Type.BOX2D);
      default -> null;
    };
  }

  private static AggregateSignature binary(String name, Type first, Type second) {
    AggregateSignature ofOne = binary(name, first);
    return ofOne != null && name.startsWith("percentile_") && second.element() != null
        ? new AggregateSignature(
            List.of(ofOne.parameters().getFirst(), Type.DOUBLE_ARRAY), ofOne.result().array())
        : ofOne;
  }

  private static AggregateSignature binary(String name, Type first) {
    return switch (name) {
      case "string_agg" ->
          first.isString() || first == Type.UNKNOWN
              ? new AggregateSignature(List.of(Type.TEXT, Type.TEXT), Type.TEXT)
              : null;
      case "percentile_cont",
          "covar_pop",
          "covar_samp",
          "corr",
          "regr_slope",
          "regr_intercept",
          "regr_r2" ->
          meanOf(first) != null
              ? new AggregateSignature(List.of(Type.DOUBLE, Type.DOUBLE), Type.DOUBLE)
              : null;
      case "percentile_disc" -> new AggregateSignature(List.of(first, Type.DOUBLE), first);
      default -> null;
    };
  }

  private static Type sumOf(Type type) {
    return switch (type) {
      case SMALLINT, INTEGER -> Type.BIGINT;
      case BIGINT, NUMERIC -> Type.NUMERIC;
      case REAL, DOUBLE, INTERVAL -> type;
      default -> null;
    };
  }

  private static Type meanOf(Type type) {
    if (type.isInteger() || type == Type.NUMERIC) {
      return Type.NUMERIC;
    }
    return type.storage() == Type.Storage.DOUBLE ? Type.DOUBLE : null;
  }

  private static AggregateSignature extreme(Type type) {
    return switch (type) {
      case BOOLEAN, BYTEA, BOX2D, JSON, JSONB, XML, UUID, RECORD, GEOMETRY, GEOGRAPHY, RASTER ->
          null;
      case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> of(Type.OID, Type.OID);
      default -> of(type, type);
    };
  }

  private static AggregateSignature only(Type parameter, Type given, Type result) {
    return given == parameter || given == Type.UNKNOWN ? of(parameter, result) : null;
  }

  private static AggregateSignature of(Type parameter, Type result) {
    return result == null ? null : new AggregateSignature(List.of(parameter), result);
  }
}
