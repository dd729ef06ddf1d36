package org.geoquilt.cluster.timing;

import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** The record of a {@link WriteTimeline}. Its times are in milliseconds, one for each step. */
@Name("org.geoquilt.Write")
@Description("A transaction that wrote, from its first message at its own gateway to its answer")
@StackTrace(false)
final class WriteEvent extends Event {
  @Description("The beginning of its first write's text")
  String sql;

  @Description("What made it try again or commit alone, in order")
  String retries;

  double elapsed;

  @Description("What its own thread used, in all steps")
  double cpu;

  double other;
  double client;
  double processor;
  double label;
  double snapshot;
  double locks;
  double admission;
  double lookup;
  double committer;
  double retry;
  double ownCommit;
  double turn;
  double merging;
}
