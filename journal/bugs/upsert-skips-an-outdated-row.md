# An upsert skipped a row because of an outdated state

**Found by** an independent test of transactions.

**How it showed.** Under `REPEATABLE READ`, `DO NOTHING` skipped a key whose deletion had committed, and committed without its row. Under both levels, `DO UPDATE ... WHERE t.v IS DISTINCT FROM excluded.v` compared with a value that another client replaced, and committed without its own.

**Cause.** Only written rows were locked and validated. An upsert that decided to write nothing left no trace of the rows on which that decision rested.

**Fix.** `UpsertExecution` reports its `SkippedRows`, and the statement locks them. Three checks hold without any lock:

- Under `REPEATABLE READ`, the statement looks for the skipped rows in the latest snapshot, and fails with 40001 if one is gone.
- Rows that the `WHERE` of `DO UPDATE` has rejected join the load's `ReadSet`, which its commit validates.
- A small load sends that set to the committer, which checks it against the deletions that it remembers, so a feed needs no query.

The rows of `DO NOTHING` are not validated at the commit. PostgreSQL lets others change them once the statement has ended, and `INSERT ... DO NOTHING; UPDATE` by many clients would otherwise fail all but one.

**Test.** `LostLocksTest.testRepeatableReadSkipsNoRowThatIsGone` and `testCommitFailsIfComparedRowHasChanged`. Without the fix, all six runs succeeded where 40001 is due.

**Cost.** An upsert that skips rows makes a call for their locks, and under `REPEATABLE READ` pins the latest snapshot. A load that has compared over 4,096 rows commits outside an epoch.
