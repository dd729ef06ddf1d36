package org.geoquilt.cluster.lock;

/**
 * Gives up the locks that a transaction has asked for in this step and in later ones.
 *
 * @param committedVersion the version that has its changes, or 0 if they were rolled back
 */
public record LockRelease(long transaction, int fromStep, long committedVersion) {}
