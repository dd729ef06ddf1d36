package org.geoquilt.bench.peak;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.geoquilt.bench.peak.Findings.Fault;
import org.geoquilt.bench.peak.WriteLog.Attempt;
import org.geoquilt.bench.peak.WriteRecognizer.Presence;

/**
 * Judges observations against the log of writes. In every snapshot, a write must be whole or
 * absent. It must be there if it was acknowledged, or seen by another query, before the snapshot's
 * query began. It must be absent if it was refused, or sent only after that query ended.
 */
final class WriteChecker {
  private final WriteRecognizer recognizer;
  private final Map<Write, Attempt> attempts;
  private final Findings findings;

  /** For each write, when the first query that saw it ended. */
  private final Map<Write, Double> firstSeen = new HashMap<>();

  WriteChecker(WriteRecognizer recognizer, Map<Write, Attempt> attempts, Findings findings) {
    this.recognizer = recognizer;
    this.attempts = attempts;
    this.findings = findings;
  }

  /**
   * Judges one observation. They must come in the order in which they ended.
   *
   * @param ifMissing what to call the absence of a write that must be there
   * @return those of its writes that it found
   */
  Set<Write> check(Observation seen, Fault ifMissing) {
    Set<Write> present = new HashSet<>();
    for (Write write : seen.writes()) {
      Presence presence = recognizer.presence(write, seen);
      switch (presence) {
        case ABSENT -> {
          if (dueSince(write) < seen.begun()) {
            report(ifMissing, write, seen);
          }
        }
        case WHOLE -> {
          if (!mayBeStoredAt(write, seen.ended())) {
            report(Fault.PHANTOM, write, seen);
          }
        }
        case DOUBLED -> report(Fault.DOUBLED, write, seen);
        case TORN -> report(Fault.TORN, write, seen);
      }
      if (presence != Presence.ABSENT) {
        present.add(write);
        firstSeen.putIfAbsent(write, seen.ended());
      }
    }
    return present;
  }

  /** The time from which every query must see a write. */
  private double dueSince(Write write) {
    Attempt attempt = attempts.get(write);
    return Math.min(
        attempt == null ? WriteLog.NEVER : attempt.acknowledgedAt(),
        firstSeen.getOrDefault(write, WriteLog.NEVER));
  }

  private boolean mayBeStoredAt(Write write, double time) {
    Attempt attempt = attempts.get(write);
    return attempt != null && attempt.sentAt() <= time && attempt.refusedAt() == WriteLog.NEVER;
  }

  private void report(Fault fault, Write write, Observation seen) {
    findings.add(
        fault,
        write,
        String.format(
            Locale.ROOT,
            "in a snapshot from between %.3f and %.3f s; %s",
            seen.begun(),
            seen.ended(),
            attempts.containsKey(write) ? attempts.get(write) : "it was never sent"));
  }
}
