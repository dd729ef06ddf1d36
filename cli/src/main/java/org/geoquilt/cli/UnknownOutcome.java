package org.geoquilt.cli;

/** How a command ends if it can say neither that it did its work nor that it changed nothing. */
final class UnknownOutcome {
  private static final int EXIT_CODE = 3;

  private UnknownOutcome() {}

  /** Says what is in doubt and how to settle it, and returns the exit code. */
  static int report(String doubt, String advice) {
    System.err.printf("geoquilt: %s%n%s%n", doubt, advice);
    return EXIT_CODE;
  }
}
