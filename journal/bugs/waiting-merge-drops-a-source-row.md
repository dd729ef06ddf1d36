# A waiting MERGE neither updated nor inserted a row of its source

**Found by** an independent test of [the fixes for subqueries after a wait](merge-with-a-subquery-runs-again-whole.md).

**How it showed.** `ON` had an `IN` that read only the target. The holder gave the matched row another partner in that subquery, and the `MERGE` committed without its row. PostgreSQL inserts it.

**Cause.** The `UPDATE` kept the row to its former partner, and found no match. The plan of the `INSERT` has no marks, so it accepted the new partner, and took the row for matched.

**Fix.** Such a row is in doubt if it still passes the subquery, and has changed in a column that `ON` reads. The statement then fails with 40001, as part of `nested-subquery-fails-after-a-wait`.

**Test.** One run of `LockWaitsTest.testWaiterFailsRatherThanGuessItsPartners` committed without the fix.

**Cost.** One more query after a wait.
