# A MERGE that had waited ran again whole

**Found by** [PostgreSQL's isolation specs](../isolation-specs.md).

**How it showed.** It overwrote a key that the holder had just inserted, where PostgreSQL gives 23505. It also read the holder's changes of its source, and changed rows that no clause had chosen at first.

**Cause.** Only `UPDATE` and `DELETE` had a recheck.

**Fix.** `RowRecheck` narrows each action. A matched row keeps its partner by `ON`, and its clause is chosen anew. A row of the source counts as unmatched once its partner is gone or no longer fits.
Where the new ids of its rows are [unknown](waiting-delete-takes-other-rows.md), it still runs again whole. A subquery in `ON` [was dealt with later](merge-with-a-subquery-runs-again-whole.md).

**Test.** Five runs of `LockWaitsTest.testMergeTestsAgainOnlyTheRowsThatItMatched` failed without the fix.

**Cost.** Of two `MERGE`s that insert one key at once, the second fails, as in PostgreSQL and in release 0.3. `ON CONFLICT` is the statement for that.
