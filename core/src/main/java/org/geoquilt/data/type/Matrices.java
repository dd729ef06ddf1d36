package org.geoquilt.data.type;

import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The values of the {@linkplain Type#TEXT_MATRIX arrays of two dimensions}. */
public final class Matrices {
  private Matrices() {}

  /** Returns the matrix of these arrays, or fails as PostgreSQL's {@code array_agg} does. */
  public static List<Object> of(List<Object> rows) {
    for (Object row : rows) {
      if (!(row instanceof List<?> elements)) {
        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays");
      } else if (elements.isEmpty() || elements.size() != ((List<?>) rows.getFirst()).size()) {
        throw new SqlException(
            SqlState.ARRAY_SUBSCRIPT_ERROR,
            "cannot accumulate arrays that are empty or differ in length");
      }
    }
    return rows;
  }

  /** Returns the elements, row by row. */
  public static List<Object> elements(Object matrix) {
    return ((List<?>) matrix).stream().<Object>flatMap(row -> ((List<?>) row).stream()).toList();
  }

  /** Returns the number of rows, and then that of columns. */
  public static int[] lengths(Object matrix) {
    List<?> rows = (List<?>) matrix;
    return new int[] {rows.size(), ((List<?>) rows.getFirst()).size()};
  }

  public static SqlException refusal() {
    return SqlException.unsupported("this use of an array of two dimensions");
  }
}
