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

  /** Whether a left row without a match has no effect on the result. */
  public boolean dropsUnmatchedLeft() {
    return this == INNER || this == SEMI || this == RIGHT;
  }

  /** Whether a right row without a match has no effect on the result. */
  public boolean dropsUnmatchedRight() {
    return this != RIGHT && this != FULL;
  }

  public boolean outputsRight() {
    return this != SEMI && this != ANTI;
  }
}
