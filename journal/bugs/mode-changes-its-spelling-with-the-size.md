# An aggregate changed its spelling with the table's size

**Found by** an independent test of the fixes to the optimiser.

**How it showed.** `mode()` and `sum(DISTINCT)` gave 2 below the threshold and 2.0 above it. A percentile gave -0 below it and 0 above it.

**Cause.** `GroupingByValue` groups by the keys and the value, and a group shows the spellings of one row, chosen by the keys first. `PercentileNarrowing` clamped other values to 0, which a group prefers to a true -0. Both rewrites had been read, and taken for exact because they round nothing.

**Fix.** The first takes the value from `max`, which has the preferred spelling, if the keys can vary too. The second clamps to -0.

**Cost.** One more aggregate for each value, in such groupings only.

**Test.** `ExactAggregatesTest.testRewritesKeepTheSpellingOfValues`. All five cases failed without the fix.
