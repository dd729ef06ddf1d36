# DO NOTHING skipped a row that was being deleted

**Found by** an earlier attack on history. The manual admitted it.

**How it showed.** `ON CONFLICT DO NOTHING` did not wait for an open `DELETE` of its key. Both committed, and the row was absent. In the same place, a plain `INSERT` got 23505 without waiting.

**Cause.** A statement locked only what it wrote.

**Fix.** A statement waits for the stored rows that it conflicts with, and looks again if they have changed; see [the new locks](../lock-queues.md).

**Test.** `ConcurrentChangesTest.testSecondChangeWaitsForTheFirst`, whose two new runs failed without the fix, and for plain inserts `LockWaitsTest.testHolderCommitsWhateverTheWaiterWants`.

**Cost.** A `DO NOTHING` that skips rows makes two calls to the keeper. A statement that fails with 23505 makes one more query.
