package org.geoquilt.sql.decorrelation;

/**
 * Unnesting would run the enclosing query twice, and a limit in it may take other rows each time.
 * The translator answers by making that query again, so that it is {@link Correlation#repeatable}.
 */
public final class UnrepeatableOuterException extends RuntimeException {
  private static final long serialVersionUID = 1;
}
