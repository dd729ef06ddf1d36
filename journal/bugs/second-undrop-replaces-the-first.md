# A second restore of a dropped table replaced the first

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** Two transactions brought one table back. The second commit removed the rows that were loaded after the first.

**Cause.** The table keeps its oid, and a creation took the place of whatever had that oid.

**Fix.** `WriteSet` fails with 40001 unless the load itself removes what has the oid.

**Test.** `RestoreInTransactionsTest.testSecondUndropConflicts`. Without the fix the second commit succeeded.

**Cost.** None that is known.
