package org.geoquilt.expression.function;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.CHAR;
import static org.geoquilt.data.type.Type.DATE;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.INTERVAL;
import static org.geoquilt.data.type.Type.NAME;
import static org.geoquilt.data.type.Type.NUMERIC;
import static org.geoquilt.data.type.Type.OID;
import static org.geoquilt.data.type.Type.REAL;
import static org.geoquilt.data.type.Type.SMALLINT;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.TIME;
import static org.geoquilt.data.type.Type.TIMESTAMP;
import static org.geoquilt.data.type.Type.TIMESTAMPTZ;
import static org.geoquilt.data.type.Type.UNKNOWN;
import static org.geoquilt.data.type.Type.VARCHAR;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.geoquilt.data.type.Matrices;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Overload resolution: PostgreSQL's choice among overloads and of a common type, from "Type
 * Conversion" in its manual.
 */
public final class OverloadResolver {
  private enum Category {
    NUMBER,
    STRING,
    TIME,
    SHAPE,
    ARRAY,
    TRUTH,
    SPAN,
    OTHER
  }

  private static final Set<Type> PREFERRED =
      EnumSet.of(DOUBLE, OID, TEXT, TIMESTAMPTZ, GEOMETRY, BOOLEAN, INTERVAL);

  private OverloadResolver() {}

  public static List<Type> choose(String name, List<Type> given, Collection<List<Type>> overloads) {
    if (overloads.contains(given)) {
      return given;
    }
    List<Type> alike = withUnknownsLikeTheRest(given);
    if (isOperator(name) && overloads.contains(alike)) {
      return alike;
    }
    List<List<Type>> remaining = overloads.stream().filter(each -> accepts(each, given)).toList();
    if (remaining.isEmpty()) {
      MissingOverloads.refuse(name, given);
      throw undefined(name, given);
    }
    remaining = best(remaining, given, (argument, parameter) -> argument == parameter);
    remaining = best(remaining, given, OverloadResolver::isSameOrPreferred);
    remaining = guessUnknowns(remaining, given);
    if (remaining.size() > 1) {
      remaining = remaining.stream().filter(each -> accepts(each, alike)).toList();
    }
    if (remaining.size() != 1) {
      throw failure(SqlState.AMBIGUOUS_FUNCTION, name, given, "is not unique");
    }
    return remaining.getFirst();
  }

  public static Type commonType(String construct, List<Type> types) {
    Type common = UNKNOWN;
    for (Type type : types) {
      if (common == UNKNOWN) {
        common = type;
      } else if (type != UNKNOWN && category(type) != category(common)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "%s types %s and %s cannot be matched"
                .formatted(construct, common.sqlName(), type.sqlName()));
      } else if (isImplicit(common, type) && !isImplicit(type, common)) {
        common = type;
      }
    }
    return common == UNKNOWN ? TEXT : common;
  }

  public static boolean haveCommonType(List<Type> types) {
    return types.stream()
            .filter(type -> type != UNKNOWN)
            .map(OverloadResolver::category)
            .distinct()
            .count()
        <= 1;
  }

  public static SqlException undefined(String name, List<Type> given) {
    return given.stream().anyMatch(Type::isMatrix)
        ? Matrices.refusal()
        : failure(SqlState.UNDEFINED_FUNCTION, name, given, "does not exist");
  }

  private static List<Type> withUnknownsLikeTheRest(List<Type> given) {
    List<Type> known = given.stream().filter(type -> type != UNKNOWN).distinct().toList();
    return known.size() == 1 ? Collections.nCopies(given.size(), known.getFirst()) : given;
  }

  static boolean accepts(List<Type> parameters, List<Type> given) {
    return parameters.size() == given.size()
        && count(parameters, given, OverloadResolver::isImplicit) == given.size();
  }

  /** The candidates that pass a test of argument and parameter at the most positions. */
  private static List<List<Type>> best(
      List<List<Type>> candidates, List<Type> given, BiPredicate<Type, Type> test) {
    int most = candidates.stream().mapToInt(each -> count(each, given, test)).max().orElseThrow();
    return candidates.stream().filter(each -> count(each, given, test) == most).toList();
  }

  private static int count(List<Type> parameters, List<Type> given, BiPredicate<Type, Type> test) {
    int count = 0;
    for (int i = 0; i < given.size(); i++) {
      count += test.test(given.get(i), parameters.get(i)) ? 1 : 0;
    }
    return count;
  }

  /**
   * A literal is a string if it can be, else of the only category on offer; preferred types win. If
   * that fails for one literal, nothing is guessed for any.
   */
  private static List<List<Type>> guessUnknowns(List<List<Type>> candidates, List<Type> given) {
    List<List<Type>> kept = candidates;
    for (int i = 0; i < given.size(); i++) {
      int position = i;
      if (given.get(position) == UNKNOWN) {
        Predicate<Type> isString = type -> category(type) == Category.STRING;
        if (narrow(candidates, position, isString).stream()
                .map(each -> category(each.get(position)))
                .distinct()
                .count()
            > 1) {
          return candidates;
        }
        kept = narrow(narrow(kept, position, isString), position, PREFERRED::contains);
      }
    }
    return kept;
  }

  private static List<List<Type>> narrow(
      List<List<Type>> candidates, int position, Predicate<Type> test) {
    List<List<Type>> passing =
        candidates.stream().filter(each -> test.test(each.get(position))).toList();
    return passing.isEmpty() ? candidates : passing;
  }

  private static boolean isSameOrPreferred(Type argument, Type parameter) {
    return argument == parameter
        || ((PREFERRED.contains(parameter) || parameter == Type.TEXT_ARRAY)
            && category(argument) == category(parameter));
  }

  private static boolean isImplicit(Type from, Type to) {
    return Casts.allows(from, to, Casts.Context.IMPLICIT);
  }

  private static Category category(Type type) {
    return switch (type) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE, OID -> Category.NUMBER;
      case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> Category.NUMBER;
      case TEXT, VARCHAR, BPCHAR, NAME, CHAR -> Category.STRING;
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> Category.TIME;
      case GEOMETRY, GEOGRAPHY, BOX2D -> Category.SHAPE;
      case BOOLEAN -> Category.TRUTH;
      case INTERVAL -> Category.SPAN;
      default -> type.element() != null ? Category.ARRAY : Category.OTHER;
    };
  }

  private static boolean isOperator(String name) {
    return !Character.isLetter(name.charAt(0)) && name.charAt(0) != '_';
  }

  private static SqlException failure(
      SqlState state, String name, List<Type> given, String complaint) {
    List<String> types = new ArrayList<>(given.stream().map(Type::sqlName).toList());
    String message = "function " + name + "(" + String.join(", ", types) + ") " + complaint;
    if (!types.isEmpty() && isOperator(name)) {
      types.add(types.size() - 1, name);
      message = "operator " + complaint + ": " + String.join(" ", types);
    }
    return new SqlException(state, message, "You might need to add explicit type casts.", null);
  }
}
