package org.geoquilt.metadata.version;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.geoquilt.metadata.zookeeper.TransactionClock;

/** The time from one known commit to the next one that is known. */
record Tenure(VersionTime first, VersionTime next) {
  /** Returns the places in a list of commits where the clocks were set back. */
  static List<Tenure> setbacksIn(List<VersionTime> commits) {
    List<Tenure> setbacks = new ArrayList<>();
    for (int at = 1; at < commits.size(); at++) {
      if (TransactionClock.isSetback(commits.get(at - 1).micros(), commits.get(at).micros())) {
        setbacks.add(new Tenure(commits.get(at - 1), commits.get(at)));
      }
    }
    return setbacks;
  }

  /**
   * Returns those that include a time, of which there is at most one between two setbacks.
   *
   * @param commits in the order of their versions
   */
  static List<Tenure> including(long micros, List<VersionTime> commits) {
    List<Tenure> found = new ArrayList<>();
    boolean isPassed = false;
    for (int at = commits.size() - 1; at > 0; at--) {
      VersionTime first = commits.get(at - 1);
      VersionTime next = commits.get(at);
      isPassed =
          !TransactionClock.isSetback(first.micros(), next.micros())
              && (isPassed || next.micros() <= micros);
      if (!isPassed && first.micros() <= micros && micros < next.micros()) {
        found.add(new Tenure(first, next));
      }
    }
    return found;
  }

  /**
   * Whether this setback made the clocks show a time twice, and is so short that a cluster may well
   * have idled through it. Nothing then tells which of the two was a jump.
   */
  boolean isShortSetbackOver(long micros) {
    return next.micros() <= micros
        && micros < first.micros()
        && first.micros() - next.micros() < TimeUnit.HOURS.toMicros(1);
  }

  /**
   * Whether the clocks may have jumped over a time of this tenure. A setback either undoes a jump
   * ahead or is undone by one, so a tenure that spans half of it may be nothing but that jump.
   */
  boolean mayHaveSkipped(long micros, Tenure setback) {
    long high = setback.first.micros();
    long low = setback.next.micros();
    long overlap = Math.min(high, next.micros()) - Math.max(low, first.micros());
    return micros < high && overlap >= (high - low) / 2;
  }
}
