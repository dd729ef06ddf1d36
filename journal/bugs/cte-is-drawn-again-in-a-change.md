# A volatile WITH query ran once for each part of a change

**Found by** an independent test of clients and transactions.

**How it showed.** With `WITH b AS (SELECT nextval(...))`, an upsert or `MERGE` stored one batch id in its new rows and another in its updated rows. `RETURNING (SELECT n FROM b)` reported a value that was not stored.

**Cause.** The grammar copies the clause into each part, and each part is planned alone, some of them once for each batch.

**Fix.** `SharedWithQueries` keeps the rows of a volatile query that a later part reads, by the means that recursion already had. The other queries of such a statement are made repeatable.
Materialising every query lost, since a large source of an upsert would no longer run on the workers. The rows are passed to the planner of the statement's own text, and not through the environment, so that no view can share them.

**Test.** `CompoundChangesTest.testReturningReadsTheRowsOfWithThatTheChangeRead` and `testInsertedAndUpdatedRowsGetOneValueOfWith`, whose seven cases failed without the fix.

**Cost.** Such a query may have 16 MiB of rows (54000).

The blocks `cte-is-drawn-again-in-returning`, `cte-is-drawn-again-in-do-update` and `cte-is-drawn-again-in-merge` of the case `changes.sql` showed it.
