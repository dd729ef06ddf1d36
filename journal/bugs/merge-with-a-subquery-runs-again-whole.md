# A MERGE with a subquery in ON ran again whole

**Found by** [the fix for the plain forms](waiting-merge-runs-again-whole.md), which left it. Reading for this one found the same where `ON` does not read the source, as in `ON t.id = 5`.

**How it showed.** After a wait, the `MERGE` overwrote a key that the holder had just inserted, where PostgreSQL gives 23505. It also read the holder's changes of its source.

**Cause.** The anti-join that finds the unmatched rows did not show the target's ids, so it could not be narrowed.

**Fix.** For a constant key, `RecheckPlanner` looks below the join's limit. Beside a subquery it keeps the earlier matches, which is exact unless the holder has deleted a matched row, or changed a column that `ON` reads.
The statement then fails with 40001, where PostgreSQL answers. That is part of [`nested-subquery-fails-after-a-wait`](nested-exists-differs-after-a-wait.md).

**Tests.** In `LockWaitsTest`, `testMergeWithASubqueryInItsJoinMatchesNoLaterKey`, the first run of `testMergeThatMatchesAConstantKey` and three runs of `testWaiterFailsRatherThanGuessItsPartners` failed without the fix.

**Cost.** One more query after a wait, and that 40001.
