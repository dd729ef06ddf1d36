package org.geoquilt.metadata.member;

/**
 * A time for which one gateway keeps the cluster's row locks.
 *
 * @param number an id of the catalog, and so greater than that of every earlier term
 */
public record LockKeeperTerm(long number, String gateway) {
  /** Stands for the time before any transaction has asked for a lock. */
  public static final LockKeeperTerm NONE = new LockKeeperTerm(0, "nobody");
}
