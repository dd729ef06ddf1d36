package org.geoquilt.client.read;

/** Receives a file's content. */
public interface RowVisitor {
  void heading(Heading heading);

  void row(InputRow row);

  /** Takes a last row that is not to be loaded, but may show that its file was cut short. */
  default void unwantedEnd(InputRow row) {}

  /** Takes the next rows before they are parsed, which a visitor may leave to another thread. */
  default void block(RowBlock block) {
    block.parse(parsed -> parsed.rows().forEach(this::row));
  }
}
