# statement_timestamp() differed at each mention

**Shown by** `clock-differs-within-a-statement`: a CTE with it, joined with itself, had 0 rows of 200.

**Cause** Each call read the clock while it was planned.

**Fix** `StatementContext` has one time, which in a transaction's first statement is `now()`. The shards of a result use the time of their shared
snapshot. `clock_timestamp()` is the same time; made volatile, it would have been refused wherever a plan runs twice.

**Test** `SessionValuesTest`, and the transcript `scopes.sql`.

**Cost** None.
