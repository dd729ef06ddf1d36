package org.geoquilt.differential;

/** The query being written is too large for nested loops, or too dull, so another is written. */
final class UnsuitableQueryException extends RuntimeException {
  private static final long serialVersionUID = 1;
}
