# statement_timestamp() differed at each mention

**Shown by** `clock-differs-within-a-statement`: a CTE with it, joined with itself, had 0 rows of 200.

**Found by** the review of 2ac506ec.

**Cause** Each call read the clock while it was planned.

**Fix** `StatementContext` has one time, which in a transaction's first statement is `now()`. The shards of a result use the time of their shared
snapshot. `clock_timestamp()` [runs, or is read once](small-silent-differences.md) where a plan runs twice.

**Test** `SessionValuesTest`, and the transcript `scopes.sql`.

**Cost** None.

**Attacked.** Someone who did not write the fix tried the clocks in defaults, checks, views, grouping sets, cursors and messages of several statements. PostgreSQL gives all statements of a message one time, and Geoquilt each its own.
