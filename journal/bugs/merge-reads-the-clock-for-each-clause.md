# A MERGE read the clock anew for each clause

**Found by** an independent test of transactions.

**How it showed.** With `clock_timestamp()` in a clause's condition, two clauses applied to one row, or none. Such a row was stored twice, and the catalog's count of rows was wrong.

**Cause.** A `MERGE` is accepted only if its choice of rows is repeatable, and the planner stops the clock to make it so. But each action is then planned by itself, and had a running clock of its own.

**Fix.** All plans of one execution of a change share one `StatementClock`.

**Test.** `CompoundChangesTest.testAllClausesOfAMergeReadOneTime` failed without the fix.

**Cost.** In such a statement, `SET` and `RETURNING` read that one time too.
