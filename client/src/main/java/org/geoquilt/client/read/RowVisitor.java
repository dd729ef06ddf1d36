package org.geoquilt.client.read;

/** Receives a file's content. */
public interface RowVisitor {
  void heading(Heading heading);

  void row(InputRow row);
}
