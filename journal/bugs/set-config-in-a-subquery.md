# set_config was refused in a subquery

**Shown by** `set-config-in-a-subquery`: `WITH s AS (SELECT set_config(...)) SELECT ... FROM s, t` and `SELECT (SELECT set_config(...))` got 0A000, though they worked on 2ac506ec. Found beside it: with several
rows, `current_setting` saw the value of another row, so a counter in a parameter gave 6, 6, 6 for 6, 7, 8; and a call in a CTE under `EXISTS` was left out.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** [An earlier fix](console-plan-acts-as-its-viewer.md) made the call act when it is computed, and refused every place where the engine might compute it too often, too seldom or on a worker. Projections compute a column at a time.

**Fix** To set one value many times is to set it once. So `ConfigHoisting` makes such a call just before the query starts, if a row would reach it, and puts its result, and that of each `current_setting`, into the plan.
Planning, `EXPLAIN` and Describe still have no effect. A projection that sets a parameter takes one row at a time. A statement is planned in one time zone, so one that has an instant may not change it (0A000).

**Test** `EffectsTest`. Four statements that it expected to be refused now must act as in PostgreSQL.

**Cost** To learn whether a row reaches the call, a query for one row may run first. A query with `set_config` takes its snapshot at Execute, not at Bind. Not measured.

**Attacked.** Someone who did not write the fix made some 35 calls in subqueries, CTEs, writes, cursors and prepared statements beside PostgreSQL. None acted where it should not, or failed to.
One under `OR`, or in a `UNION ALL` under `LIMIT`, is refused though 2ac506ec answered it, and a time zone that is set acts on casts only from the next statement.

A call under `OR` or `CASE` on a stored table, or in a `UNION` under `LIMIT`, works again: it is made first if a row takes its branch. `current_date`, `localtimestamp` and `to_char` of a date kept the old zone
in a statement that changed it, which is now refused. `EffectsTest` has both.

**Attacked** by an independent test, at 9db9cf50. Ten calls under CASE, OR, COALESCE, HAVING, an aggregate and a window left PostgreSQL's setting, or were refused (two, of which 2ac506ec had answered the one in EXISTS).
