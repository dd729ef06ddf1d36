package org.geoquilt.client.read;

import java.util.List;
import org.geoquilt.data.type.Column;

/** Receives a file's content. */
public interface RowVisitor {
  /**
   * Describes the rows up to the next heading.
   *
   * @param fields all but the geometry; of type UNKNOWN if only the text can tell
   * @param located whether the file has a geometry
   */
  void heading(List<Column> fields, boolean located);

  /**
   * Names the fields that the geometry is made of, before a heading that leaves them out. Their
   * values come last in each row.
   */
  default void geometryFields(List<Column> fields) {}

  void row(InputRow row);
}
