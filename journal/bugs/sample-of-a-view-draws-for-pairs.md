# A sample of a view drew for each pair of its join

**Found by** a review of [the same bug in joins](more-small-sql-differences.md).

**How it showed.** `WHERE random() < share` over a view of a join kept some partners of each row. PostgreSQL draws once for the row that has `share`, and keeps all its partners or none.

**Cause.** `VolatileTerms` moves such a term before it is translated. A view's query has other names in scope, so the term could not go into it.

**Fix.** `SamplePushdown` takes the term on in the plan of a view, or of a `WITH` query that is used once. It stops where PostgreSQL does: at a security barrier, `MATERIALIZED`, `OFFSET`, a limit or a grouping.

**Test.** `SmallDifferencesTest.testVolatileConditionOverAViewIsAskedOnceForEachRowOfItsSide` failed without the fix.

**Left.** Beside a subquery in the same term, or within a correlated subquery, the term is still drawn for pairs.
