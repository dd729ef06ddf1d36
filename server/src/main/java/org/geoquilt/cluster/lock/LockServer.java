package org.geoquilt.cluster.lock;

/**
 * The {@link LockTable} of one gateway, as seen from any. Both calls return within a bounded time,
 * and neither fails.
 */
public interface LockServer {
  LockOutcome acquire(LockRequest request);

  void release(LockRelease release);
}
