# A LIMIT in a change computed its whole join

**Found by** an independent test of [the fix](groups-can-follow-hidden-places.md) that caused it.

**How it showed.** A batched `DELETE` went from 0.5 to 6.3 s, and a `LIMIT` over a join from 0.3 to over 12 s.

**Cause.** A `LIMIT` whose rows are stored picks them in the order of loading, so that it does not follow places. It sorted all the pairs to find them.

**Fix.** Taking the order back for `UPDATE` and `DELETE` [reopened the leak](limit-in-an-update-follows-places.md). Now `LeadingRows` tries the first 64, 2,048 and 65,536 rows of the join's first table, and joins only those if they give enough pairs. The answer is the same.

**Test.** `HiddenOrderTest.testLimitInTheOrderOfLoadingJoinsOnlyTheFirstRows` failed without the fix.

**Cost.** Each try is two more queries, so 100 pairs of 1.5 million points with their zones took 0.3 s, and 0.1 s in release 0.3. The first table is still scanned, since rows are stored by place and nothing else finds the earliest. A join that calls `random()`, or whose first 65,536 rows give too few pairs, is computed whole.
