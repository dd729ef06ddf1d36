package org.geoquilt.rpc;

/**
 * Between which starts of two nodes a call is meant to go. Names do not tell that, since a copy of
 * a cluster has the names, the addresses and the secret of its original.
 *
 * @param caller with which the calling process has joined, or {@link #NOT_JOINED}
 * @param called as the caller's catalog has it
 */
public record Incarnations(long caller, long called) {
  public static final long NOT_JOINED = 0;
}
