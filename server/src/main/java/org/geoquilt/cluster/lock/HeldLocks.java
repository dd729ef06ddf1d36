package org.geoquilt.cluster.lock;

import java.util.Map;

/** What a transaction has been granted, by the claims' numbers, as its gateway declares it. */
record HeldLocks(long transaction, Map<Integer, LockClaim> claims) {}
