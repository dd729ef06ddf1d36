package org.geoquilt.client;

/** Counts rows for a person who waits. */
public interface RowCounter {
  long UNKNOWN_TOTAL = -1;

  /** Ends the task before it, if any. */
  void begin(String task, long rows);

  /** Several threads may call this at once. */
  void row();
}
