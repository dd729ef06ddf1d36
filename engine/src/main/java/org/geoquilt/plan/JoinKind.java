package org.geoquilt.plan;

/** Which rows a join keeps. */
public enum JoinKind {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** Each left row that has a match, once, with its own columns only. */
  SEMI,
  /** Each left row that has no match, with its own columns only. */
  ANTI;

  public boolean outputsRight() {
    return this != SEMI && this != ANTI;
  }
}
