# Large updates of the same rows took quadratic time

**Found by** an independent test of the new locks, before their release.

**How it showed.** 36 clients each updated the same 20,000 rows at once, and most ran into a timeout of six times the serial time.

**Still open.** After the change below, the case stored only 11 of 36 updates in time, so there is another cause. One that is yet to be tried: `LoadCommitter.commit` waits for merges while the transaction still has its locks.

**One cause, found by reading.** The workers write such an update, so the new ids are unknown and the queue cannot follow them. A statement that restarted gave up the old ids, so all waiters woke and ran again after each commit.

**Partial fix.** Such a statement locks its old ids again with the new ones, and the other waiters stay queued behind it.

**Test.** `TransactionLocksTest.testRestartKeepsTheQueueOfRowsWhoseNewIdsAreUnknown`, which failed without the fix.

**Cost.** A restarted statement holds up to twice as many locks.
