package org.geoquilt.data.type;

import java.util.List;
import java.util.function.Function;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A row as a value. It carries its own names and types, since {@link Type#RECORD} says nothing of
 * them. Boxed, it is a list of three lists, so that all which handles arrays can carry it.
 */
public record RowValue(List<String> names, List<Type> types, List<?> values) {
  public static RowValue of(Object boxed) {
    List<?> lists = (List<?>) boxed;
    return new RowValue(
        ((List<?>) lists.get(0)).stream().map(String.class::cast).toList(),
        ((List<?>) lists.get(1)).stream().map(name -> Type.valueOf((String) name)).toList(),
        (List<?>) lists.get(2));
  }

  /** Returns the values of a boxed row, without the cost of reading its names and types. */
  public static List<?> valuesOf(Object boxed) {
    return (List<?>) ((List<?>) boxed).get(2);
  }

  /** A function that boxes the values of rows with these fields. */
  public static Function<List<?>, Object> boxing(List<String> names, List<Type> types) {
    List<String> typeNames = types.stream().map(Type::name).toList();
    return values -> List.of(names, typeNames, values);
  }

  /** The value of a boxed row's field. */
  public static Object field(Object boxed, String name, Type type) {
    List<?> lists = (List<?>) boxed;
    int position = ((List<?>) lists.get(0)).indexOf(name);
    if (position < 0 || !((List<?>) lists.get(1)).get(position).equals(type.name())) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "the record has no column \"%s\" of type %s".formatted(name, type.sqlName()));
    }
    return ((List<?>) lists.get(2)).get(position);
  }
}
