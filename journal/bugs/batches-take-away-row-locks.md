# One client's batches took away another's locks

**Found by** an independent test of transactions.

**How it showed.** While a third client inserted 300,000 rows into another table, an editor lost its lock and got 40001. After a commit of 75,000 rows, a waiter was not told that its row had changed, and got 40001 too.

**Cause.** The lock table dropped its oldest transactions when it was full, and took a change that it had forgotten for none.

**Fix.** [The new locks](../lock-queues.md) are bounded at each gateway, where the large transaction escalates. A waiter learns of each commit as it happens, and a forgotten change makes the statement check by a query.

**Test.** `LockWaitsTest.testOthersBatchesCostNoLock`, which failed without the fix, and `LockTableTest.testForgottenChangeIsNotTakenForNone`.

**Cost.** A transaction that changes over 131,072 rows of a table holds up all other changes of that table.
