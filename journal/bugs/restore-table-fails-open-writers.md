# restore_table failed the open writers of its table

**Found by.** An independent test of transactions.

**How it showed.** Two transactions had written to a table when its owner restored it. Both got 40001 at their commits.

**Cause.** `TableRestore` emptied the table without the lock that `TRUNCATE` takes.

**Fix.** It takes that lock first, if the caller owns the table. Single inserts of a feed still pass.

**Test.** `RestoreInTransactionsTest.testRestoreWaitsForOpenWriters`.

**Cost.** An undo waits for open writers.
