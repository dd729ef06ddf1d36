package org.geoquilt.files;

/** Counts rows for a person who waits. */
public interface Progress {
  long UNKNOWN_TOTAL = -1;

  /** Ends the task before it, if any. */
  void begin(String task, long rows);

  void row();
}
