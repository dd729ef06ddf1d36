package org.geoquilt.client.read;

import java.util.AbstractList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Some rows of a file, which may also be had by column. The rows say what the values mean, and the
 * columns are a shortcut for those that need no interpretation. For one thread.
 *
 * @param fields for each position in a row its values; none if the rows can only be read one by one
 * @param hasOneSystem whether a shape's system, and its soundness, follow from its own field alone
 */
public record ParsedRows(List<InputRow> rows, List<FieldValues> fields, boolean hasOneSystem) {
  public static ParsedRows byRow(List<InputRow> rows) {
    return new ParsedRows(rows, List.of(), false);
  }

  /** Each row is made when it is first asked for. */
  static ParsedRows of(
      int size, IntFunction<InputRow> row, List<FieldValues> fields, boolean hasOneSystem) {
    return new ParsedRows(lazyList(size, row), fields, hasOneSystem);
  }

  /** Returns a list that computes an element when it is first asked for, unless that is null. */
  static <T> List<T> lazyList(int size, IntFunction<T> element) {
    return new AbstractList<>() {
      private Object[] known;

      @Override
      @SuppressWarnings("unchecked") // Only elements are put into the array.
      public T get(int at) {
        known = known == null ? new Object[size] : known;
        if (known[at] == null) {
          known[at] = element.apply(at);
        }
        return (T) known[at];
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  public int size() {
    return rows.size();
  }

  public boolean hasColumns() {
    return !fields.isEmpty();
  }

  /** Returns the rows with these numbers. */
  public ParsedRows take(int[] kept) {
    return of(
        kept.length,
        row -> rows.get(kept[row]),
        fields.stream().map(field -> field.take(kept)).toList(),
        hasOneSystem);
  }
}
