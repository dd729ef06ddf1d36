# ROLLUP and CUBE dropped repeated sets

**Shown by** `repeated-sets-of-rollup-and-cube`: 7 rows for 13. Beside it, `GROUPING SETS (i::int, i)` took the cast for another key.

**Found by** the review of 2ac506ec.

**Cause** Calcite's expansion gathers the sets in a set. Whether a cast changes anything is not known before types are.

**Fix** `SetExpansion` writes both out as `GROUPING SETS`. `AggregateTranslator` adds to a set the keys that differ from its own by an idle cast.

**Test** The transcript `scopes.sql`.

**Cost** None.

**Attacked.** Nested and repeated sets agreed with PostgreSQL. But the fix had merged `SELECT s, s::text AS label ... GROUP BY ROLLUP (s, label)` into one key, where an output that is named
or numbered is a key of its own. `SelectNames` now marks such casts; `scopes.sql` has the cases.

`ROLLUP (ROW(a, b))` was taken for `ROLLUP ((a, b))`, so its total showed a row of NULLs for NULL. That is mended, with a case in `scopes.sql`.

A second attack found that the fix also merged two columns of a subquery that are computed alike: `(SELECT k, k AS j FROM t) ... GROUP BY ROLLUP (k, j)` showed values for the NULLs of its
totals. Calcite adds no projection where the keys are just the input's columns, so the subquery's was taken for it. `GroupingSets.computesKeys` tells them apart, and `scopes.sql` has the cases.
`GROUPING()` as a column of a set operation was refused, and now works.

**Attacked** by an independent test, at 9db9cf50. 1,451 random groupings over subqueries with like columns, joins and unions had PostgreSQL's rows (four only once PostgreSQL was kept from flattening the subquery); ROLLUP (vc, vc::varchar) of a varchar(5) shows a value for its total's NULL, which 2ac506ec did not ([what became of it](keyed-groups-are-not-rolled-up.md)).
