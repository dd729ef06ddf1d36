package org.geoquilt.session.statement;

import java.util.function.Consumer;

/** Counts the invalid polygons that one statement stores, for one notice at its end. */
public final class InvalidShapeCount {
  private long count;

  /** Starts again, for a statement whose rows were taken back. */
  public void reset() {
    count = 0;
  }

  public void add(long shapes) {
    count += shapes;
  }

  /** Gives the notice once the statement has all its rows, which a COPY has yet to receive. */
  public StatementResult reportAfter(StatementResult result, Consumer<Notice> notices) {
    if (result instanceof StatementResult.CopyIn copy) {
      return copy.andThen(() -> report(notices));
    }
    report(notices);
    return result;
  }

  private void report(Consumer<Notice> notices) {
    if (count > 0) {
      notices.accept(
          Notice.of(
              "stored %d invalid %s as given; see ST_IsValidReason and ST_MakeValid"
                  .formatted(count, count == 1 ? "polygon" : "polygons")));
    }
  }
}
