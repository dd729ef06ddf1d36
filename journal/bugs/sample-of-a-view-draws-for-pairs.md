# A sample of a view drew for each pair of its join

**Found by** a review of [the same bug in joins](more-small-sql-differences.md).

**How it showed.** `WHERE random() < share` over a view of a join kept some partners of each row. PostgreSQL draws once for the row that has `share`, and keeps all its partners or none.

**Cause.** `VolatileTerms` moves such a term before it is translated. A view's query has other names in scope, so the term could not go into it.

**Fix.** `SamplePushdown` takes the term on in the plan of a view, or of a `WITH` query that is used once. It stops where PostgreSQL does: at a security barrier, `MATERIALIZED`, `OFFSET`, a limit or a grouping.

**Test.** `SmallDifferencesTest.testVolatileConditionOverAViewIsAskedOnceForEachRowOfItsSide` failed without the fix.

**A second cause.** A term with a subquery had already become a join above the view when `SamplePushdown` saw it. Now the side is found first, from the columns that the term reads,
and the term is translated there, with its subqueries. `testVolatileConditionOverAViewIsAskedOnceBesideASubquery` failed without that.

**A third cause.** Within a correlated subquery the term was still drawn for pairs, over a plain join too. It must be drawn anew for each outer row, so `FlattenedSubquery` lifts it above the subquery's joins.
`SampleSeeds` now gives each outer row and each row of the sampled side a seed, and makes the call a hash of the two. The other way was to join the outer row with the sampled side first.
That needs a key of the outer rows for anything but an inner join, and `generate_series`, the usual outer table of a simulation, has no repeatable one.

**A fourth cause,** which the new test found: `random()` in the body of a user's function was not tied to the outer row at all, so all outer rows shared one sample.
All five cases of `testSampleInACorrelatedSubqueryIsDrawnForEachOuterRowAndRowOfItsSide` failed without these two fixes.

**Cost.** A sampled side in a correlated subquery is a computed side, and so has no stored index.

**Left.** Pairs still draw if the sample is made by `gen_random_uuid()`, or lies in a subquery that is correlated across two levels. Neither has a test.
