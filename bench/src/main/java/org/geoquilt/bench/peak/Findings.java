package org.geoquilt.bench.peak;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Locale;

/** The promises that a server has broken. It prints the first few of each kind. Thread-safe. */
final class Findings {
  /** A kind of broken promise. */
  enum Fault {
    /** An answer, or a count of changed rows, is not that of its snapshot. */
    WRONG,
    /** An acknowledged write is absent at the end. */
    LOST,
    /** A query missed a write that was acknowledged, or seen, before it began. */
    UNSEEN,
    /** A write took effect more than once. */
    DOUBLED,
    /** A query saw a part of a write, or other values than were written. */
    TORN,
    /** A query saw a write that was refused, or had not been sent. */
    PHANTOM
  }

  private static final int MOST_PRINTED = 5;

  private final PrintStream out;
  private final SetMultimap<Fault, Object> found = HashMultimap.create();

  Findings(PrintStream out) {
    this.out = out;
  }

  /** Notes a fault, unless the same write or answer has shown it before. */
  synchronized void add(Fault fault, Object subject, String detail) {
    if (found.put(fault, subject) && found.get(fault).size() <= MOST_PRINTED) {
      out.println(fault + " " + subject + ": " + detail);
    }
  }

  synchronized boolean isEmpty() {
    return found.isEmpty();
  }

  /** The figures of the summary line. */
  synchronized String summary() {
    return Arrays.stream(Fault.values())
        .map(fault -> fault.name().toLowerCase(Locale.ROOT) + "=" + found.get(fault).size())
        .collect(joining(" "));
  }
}
