# upsert-fails-on-an-outdated-row

**Symptom.** `DO UPDATE SET n = stock.n - 1` failed a check on a row that another transaction had already refilled. PostgreSQL waits, and applies it to the new row.

**Cause.** A statement locks its rows after it has computed them, and an error came before that.

**Fix.** If `DO UPDATE` fails because of its rows, the statement locks them and its new keys, and runs again if they have changed. Locking first, as PostgreSQL does, would cost every upsert a second call to the keeper; this costs only those that fail.

**Siblings.** `RETURNING` was evaluated for an attempt that was about to be undone, and could fail or draw numbers there. A `MERGE` that matched a row twice failed with 21000 without waiting for a transaction that was deleting that row. Both are mended.
`UPDATE` and the assignments of `MERGE` are left as they are: PostgreSQL 15 too gave 23514 at once for both, without waiting.

**Tests.** `testUpsertFailsOnlyForTheLatestRow` and `testMergeWaitsForARowThatMatchesTwice` in `LockWaitsTest`.
