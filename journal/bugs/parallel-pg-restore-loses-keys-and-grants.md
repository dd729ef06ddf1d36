# A parallel pg_restore lost keys and grants

**Found by** an independent test of outside programs.

**How it showed.** `pg_restore --jobs 4` got 40001 for `CREATE UNIQUE INDEX` and for grants on columns. In one run 1 of 6 keys and 7 of 18 grants arrived.

**Cause.** Its jobs change one table's definition side by side, and the gateway did not run a lone definition again.

**Fix.** See [lone-statements-are-not-retried](lone-statements-are-not-retried.md).

**Test.** The first three rows of `LoneStatementsTest.testLoneStatementIsRunAgainAfterAConflict`, which failed without the fix.

**Cost.** A unique index that loses such a race searches its table for duplicates again.
