package org.geoquilt.operator;

/**
 * The tasks that a gateway starts together, to which EXPLAIN ANALYZE accounts what they use. Two
 * stages may have the same description.
 */
public final class Stage {
  private final String description;
  private long rows;

  public Stage(String description) {
    this.description = description;
  }

  public String description() {
    return description;
  }

  /** Those that its tasks have given, to the gateway or to an exchange. */
  public long rows() {
    return rows;
  }

  public void addRows(long more) {
    rows += more;
  }
}
