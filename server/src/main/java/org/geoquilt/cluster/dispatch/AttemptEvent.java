package org.geoquilt.cluster.dispatch;

import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** The Flight Recorder's record of one {@link TaskAttempt}. Its times are in microseconds. */
@Name("org.geoquilt.Attempt")
@Description("A task that this node sent to a worker")
@StackTrace(false)
final class AttemptEvent extends Event {
  long query;
  String worker;

  @Description("The query's age when the task was sent")
  long sent;

  @Description("The query's age when the last reply came, or 0 if the task was given up")
  long answered;

  @Description("How long the worker had the task")
  long resident;

  @Description("How long it waited there for its first turn")
  long queued;

  long cpu;

  @Description("How many tasks it sent to other workers")
  int delegated;
}
