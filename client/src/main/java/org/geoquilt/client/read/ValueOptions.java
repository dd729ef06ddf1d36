package org.geoquilt.client.read;

import java.util.List;
import org.geoquilt.data.type.DateOrder;

/**
 * What the user says about the values of the files. A null is to be found out from each file.
 *
 * @param headerLine the line of a CSV file's header, from 1
 * @param nulls the values of a CSV file that mean NULL, in any column
 * @param textColumns the columns of a new table that are text, whatever their values look like
 * @param round whether a value that its column cannot hold exactly is rounded, as COPY does
 */
public record ValueOptions(
    Integer headerLine,
    DateOrder dateOrder,
    DecimalMark decimalMark,
    List<String> nulls,
    List<String> textColumns,
    boolean round) {
  public static final ValueOptions DEFAULTS =
      new ValueOptions(null, null, null, List.of(), List.of(), false);

  public ValueOptions {
    nulls = List.copyOf(nulls);
    textColumns = List.copyOf(textColumns);
  }

  /** The same options, with this order of dates if they have none. */
  public ValueOptions orInOrder(DateOrder order) {
    return dateOrder != null
        ? this
        : new ValueOptions(headerLine, order, decimalMark, nulls, textColumns, round);
  }
}
