package org.geoquilt.client.read;

import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Rows of a file that are yet to be parsed, by any one thread. */
public interface RowBlock {
  /** About how many bytes the rows have, unpacked. */
  long bytes();

  /** Gives out the rows in order, a few thousand at a time. */
  void parse(Consumer<ParsedRows> batches);

  /** Returns a block whose batches are changed as they are parsed. Empty ones are left out. */
  static RowBlock changing(RowBlock block, UnaryOperator<ParsedRows> change) {
    return new RowBlock() {
      @Override
      public long bytes() {
        return block.bytes();
      }

      @Override
      public void parse(Consumer<ParsedRows> batches) {
        block.parse(
            rows -> {
              ParsedRows changed = change.apply(rows);
              if (changed.size() > 0) {
                batches.accept(changed);
              }
            });
      }
    };
  }
}
