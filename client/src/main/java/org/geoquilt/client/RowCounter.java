package org.geoquilt.client;

/** Counts rows for a person who waits. */
public interface RowCounter {
  RowCounter SILENT =
      new RowCounter() {
        @Override
        public void begin(String task, long rows) {}

        @Override
        public void row() {}
      };

  long UNKNOWN_TOTAL = -1;

  /** Ends the task before it, if any. */
  void begin(String task, long rows);

  /** Several threads may call this at once. */
  void row();

  /** Counts so many at once. */
  default void add(long count) {
    for (long row = 0; row < count; row++) {
      row();
    }
  }
}
