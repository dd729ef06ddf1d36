package org.geoquilt.node;

/** What an operator says of a directory that was written somewhere else. */
public enum Relocation {
  /** Nothing is said, so a coordinator that finds itself elsewhere refuses to start. */
  NONE,

  /** It is the same cluster, which will never run in its old place again. */
  MOVE,

  /** It is a copy, which becomes a cluster of its own. The original may go on running. */
  CLONE;

  /** From the options {@code --move} and {@code --clone}. */
  public static Relocation of(boolean move, boolean clone) {
    if (move && clone) {
      throw new IllegalArgumentException("give either --move or --clone");
    }
    return move ? MOVE : clone ? CLONE : NONE;
  }
}
