# Large updates of the same rows took quadratic time

**Found by** an independent test of the new locks, before their release.

**How it showed.** 36 clients each updated the same 20,000 rows at once, and most ran into a timeout of six times the serial time.

**Cause.** The workers write such an update, so the new ids are unknown and the queue cannot follow them. A statement that restarted gave up the old ids, so all waiters woke and ran again after each commit.

**Fix.** Such a statement locks its old ids again with the new ones, and the other waiters stay queued behind it.

**Test.** `TransactionLocksTest.testRestartKeepsTheQueueOfRowsWhoseNewIdsAreUnknown`, which failed without the fix.

**Cost.** A restarted statement holds up to twice as many locks.
