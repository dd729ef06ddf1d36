package org.geoquilt.cluster.write.quorum;

import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** Tells JDK Flight Recorder where an epoch's time went. All times are in milliseconds. */
@Name("org.geoquilt.Epoch")
@StackTrace(false)
public final class EpochEvent extends Event {
  public int loads;
  public boolean committed;

  @Description("How long its oldest load had waited at the committer")
  public double waited;

  public double admit;
  public double lease;
  public double sort;

  @Description("From the end of the sorting until a quorum had synced")
  public double replicate;

  @Description("How long it then waited for the thread that commits")
  public double queued;

  public double catalog;

  @Description("How many calls went to workers")
  int calls;

  @Description("How many of the calls had ended when the epoch did")
  int replies;

  @Description("The part of the replication that cut the segments and started the calls")
  double send;

  @Description("From the first call until half of the replies had come")
  double halfOfReplies;

  double nineTenthsOfReplies;
  double lastReply;
  String lastWorker;

  @Description("The median of the time that a call took inside its worker")
  double medianAtWorker;

  double longestAtWorker;

  private transient long lapBegan = System.nanoTime();

  /** Returns the time since the last call, or since the epoch began. */
  public double lap() {
    long before = lapBegan;
    lapBegan = System.nanoTime();
    return millis(lapBegan - before);
  }

  public static double millis(long nanos) {
    return nanos / 1e6;
  }
}
