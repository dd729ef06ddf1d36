# A subquery of no columns was true, and one could not read a column of `USING`

**Shown by** No case; seen by an independent test, and kept as a lead. `SELECT (SELECT FROM p)` gave `t`, where PostgreSQL fails with 42601. The author found the same of `ARRAY`, `IN`, `ALL`, set operations and recursive terms, by trying.
And `SELECT (SELECT k) FROM a JOIN b USING (k)` got 42702, as did `generate_series(1, k)` or any other lateral relation after that join.

**Cause** Calcite needs a column, so an empty select list gets a hidden `true`, which was counted. `OuterNames` looked a name up among the relations of an enclosing query, and knew nothing of their joins.

**Fix** The hidden column is not counted. A name that several outer relations have is looked up in the smallest join of them all, and the subquery captures that join's value.

**Test** Ten statements of the transcript `scopes`, from `SELECT (SELECT FROM a LIMIT 1)` on.

**Cost** Not measured. A subquery may now read the column of a `FULL JOIN ... USING` that its query groups by, which PostgreSQL refuses with 42803.

**Attacked** by an independent test, at 12a2db0a. About 55 statements with outer, nested, natural and lateral joins, and with empty select lists, showed no wrong answer or regression. A subquery may also read the grouped column of a LEFT JOIN ... USING whose sides differ in type, which PostgreSQL refuses.
