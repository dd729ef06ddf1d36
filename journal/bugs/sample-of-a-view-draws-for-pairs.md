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

**A fifth cause.** Only `random()` got seeds, and only if the outer rows were not correlated themselves. Now `gen_random_uuid()` and `ST_GeneratePoints` are made from the hashed number, and any other draw there is refused.
Across two levels, the seed of each middle row is hashed with a draw for the outer one. `ST_GeneratePoints` was drawn for pairs in any join, also without a subquery, since `VolatileTerms` did not list it.

Of 20 forms, seven drew for pairs. Five are now right. Two scalar subqueries within scalar subqueries give 0A000, as nine of their like did already: their seeds would have to pass through a `DependentJoin`, which runs its outer query twice.
The tests are in `SmallDifferencesTest`.

**Wrong guess.** PostgreSQL was expected to draw a new sample for each outer row. It did so in 2 of 19 forms, and else probably keeps the hash table of the sampled side. So only "all partners or none" is its answer.
