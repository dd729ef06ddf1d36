# A CTE was computed anew, with other rows

**Shown by** `cte-with-random-is-drawn-again`: one draw became 1,000 under a correlated subquery, and another at each recursive step.
`cte-beside-recursion-runs-anew`: its `LIMIT` took other rows at each step. `later-cte-hides-table-in-recursive-with`: a table was read in place of a
later CTE.

**Found by** the review of 2ac506ec.

**Cause** A CTE is expanded where it is used, and there its volatile calls were tied to the outer row. `RecursiveQuery` pasted the other items into
each step, in the order written, so nothing saw a second use. And a view's `random()` was overlooked in a CTE that is used twice.

**Fix** A volatile CTE that reads no enclosing query is translated with none in sight; one that does is refused in a deeper subquery. The items of
`WITH RECURSIVE` are sorted by what they read. A volatile one that the recursion reads is run once and held, and the others are made repeatable. The
refusal of a second use asks the plan. `ORDER BY`, `LIMIT` and `EXCEPT` at the end of a recursive query are refused, as in PostgreSQL.

**Test** The transcripts `draws.sql` and `scopes.sql`, and `RepeatedLimitsTest`.

**Cost** The held rows count towards the recursion's 16 MiB. Limits in the CTEs of a recursive statement read all their input. Not measured.

**Attacked.** CTEs with `random()` in nested laterals, subqueries, outer joins and recursions were drawn as often as in PostgreSQL, or refused.
