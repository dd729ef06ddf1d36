# A lone INSERT failed an open ALTER TABLE

**Found by** the design of [table locks](../table-locks.md), which left it as a limit.

**How it showed.** Beside a feed, a change of a column's type got 40001 every time. So did a block that copied and emptied a table twice. In PostgreSQL the feed waits.

**Cause.** An `INSERT` outside a block took no table lock, so that feeds would not depend on the keeper.

**Fix.** It takes the lock at its own gateway, by PostgreSQL's fast path (`FastPathLocks`). Whoever wants a table alone first tells all gateways. They answer with the locks that they have granted, and send later inserts to the keeper until 10 s after they were last told.
A gateway that stays silent for a second is passed over, and the commit's validation then decides as before. The tests of that validation now lose the lock on purpose.

Judging whether a copy is whole [had lost before](partial-copy-excuses-a-reload.md). The lock makes that question needless.

**Tests.** In `LockWaitsTest`, `testBlockThatEmptiesATableTwiceCommitsBesideALoad`, `testDefinitionWaitsForAnInsertOutsideABlock` and two new runs of `testWritersAndDefinitionsWaitForEachOther` failed without the fix.

**Cost.** A feed stands still while a block that has altered its table is open. Such a statement calls every gateway, and again twice a second until its transaction ends.

**What it broke.** At first [a feed also waited for a reload](feed-waits-for-a-reload.md).
