# A sample of a view drew for each pair of its join

**Found by** a review of [the same bug in joins](more-small-sql-differences.md).

**How it showed.** `WHERE random() < share` over a view of a join kept some partners of each row. PostgreSQL draws once for the row that has `share`, and keeps all its partners or none.

**Cause.** `VolatileTerms` moves such a term before it is translated. A view's query has other names in scope, so the term could not go into it.

**Fix.** `SamplePushdown` takes the term on in the plan of a view, or of a `WITH` query that is used once. It stops where PostgreSQL does: at a security barrier, `MATERIALIZED`, `OFFSET`, a limit or a grouping.

**Test.** `SmallDifferencesTest.testVolatileConditionOverAViewIsAskedOnceForEachRowOfItsSide` failed without the fix.

**A second cause.** A term with a subquery had already become a join above the view when `SamplePushdown` saw it. Now the side is found first, from the columns that the term reads,
and the term is translated there, with its subqueries. `testVolatileConditionOverAViewIsAskedOnceBesideASubquery` failed without that.

**Left.** Within a correlated subquery the term is still drawn for pairs, over a plain join too. It must be drawn anew for each outer row, so `FlattenedSubquery` lifts it above the subquery's joins.
A right plan joins the outer row with the sampled side first, which `LateralDecorrelator.chain` can do only for an inner lateral join. Another way is a hash of two seeds, one drawn for the outer row and one for the side's.
