package org.geoquilt.operator;

import org.geoquilt.storage.Segment;

/**
 * Hears which rows a task is working on, so that its CPU time can be charged to their places. Only
 * a few tasks are traced. It is for the task's own thread.
 */
public interface WorkTrace {
  /** A region has about twelve shards. */
  int LEAST_RESOLUTION = 16;

  /** No part of a segment that a trace tells apart has fewer rows. */
  int LEAST_ROWS = 8;

  /** The trace of a task that is not traced. */
  WorkTrace NONE =
      new WorkTrace() {
        @Override
        public void at(Segment segment, int row) {}

        @Override
        public void nowhere() {}
      };

  /** Says that the work from now on is for rows like this one. */
  void at(Segment segment, int row);

  /** Says that the work from now on is for no particular rows. */
  void nowhere();

  /** Returns how many parts of a segment the trace should be able to tell apart. */
  default int resolution() {
    return LEAST_RESOLUTION;
  }
}
