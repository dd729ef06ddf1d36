package org.geoquilt.bench.peak;

import com.google.common.collect.ImmutableSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** When each write was sent, and what the server said of it. Thread-safe. */
final class WriteLog {
  static final double NEVER = Double.POSITIVE_INFINITY;

  /**
   * The history of one write, in seconds of the run. If it was neither acknowledged nor refused,
   * its outcome is unknown.
   */
  record Attempt(double sentAt, double acknowledgedAt, double refusedAt) {
    double endedAt() {
      return Math.min(acknowledgedAt, refusedAt);
    }
  }

  private final RunClock clock;
  private final Map<Write, Attempt> attempts = new HashMap<>();

  /** The writes that no probe has looked for since they ended. */
  private final Set<Write> unprobed = new HashSet<>();

  private long acknowledgements;
  private int lastGateway;

  WriteLog(RunClock clock) {
    this.clock = clock;
  }

  /** Notes the writes of earlier runs, which every query of this one must see. */
  synchronized void inherit(Collection<Write> writes) {
    writes.forEach(write -> attempts.put(write, new Attempt(-NEVER, -NEVER, NEVER)));
  }

  /** Notes that a write is about to be sent. Returns false if it has been sent before. */
  synchronized boolean begin(Write write) {
    if (attempts.putIfAbsent(write, new Attempt(clock.now(), NEVER, NEVER)) != null) {
      return false;
    }
    unprobed.add(write);
    return true;
  }

  synchronized void acknowledged(Write write, int gateway) {
    attempts.put(write, new Attempt(attempts.get(write).sentAt, clock.now(), NEVER));
    acknowledgements++;
    lastGateway = gateway;
    notifyAll();
  }

  synchronized void refused(Write write) {
    attempts.put(write, new Attempt(attempts.get(write).sentAt, NEVER, clock.now()));
  }

  /** Waits for the next acknowledgement, and returns the gateway that gave it. */
  synchronized int awaitAcknowledgement() throws InterruptedException {
    for (long before = acknowledgements; acknowledgements == before; ) {
      wait();
    }
    return lastGateway;
  }

  synchronized Set<Write> unprobed() {
    return ImmutableSet.copyOf(unprobed);
  }

  /** Notes that a probe, begun at some time, has looked for these writes. */
  synchronized void probed(Set<Write> writes, double begun) {
    writes.stream()
        .filter(write -> attempts.get(write).endedAt() < begun)
        .forEach(unprobed::remove);
  }

  /** The writes of which this log cannot tell whether a query that began at some time saw them. */
  Set<Write> inDoubtAt(double time) {
    Map<Write, Attempt> all = attempts();
    all.values().removeIf(attempt -> attempt.endedAt() < time);
    return all.keySet();
  }

  /** A copy of all that is known now. */
  synchronized Map<Write, Attempt> attempts() {
    return new HashMap<>(attempts);
  }
}
