# A view with a LIMIT computed all its rows

**Found by** an independent test of the fixes to the optimiser, before any release.

**How it showed.** A view of `generate_series(1, 1000000000) LIMIT 10` no longer ended.

**Cause.** Every view had just been made to [pick its rows in their logical order](../same-rows-twice.md), and that was done by a sort even for rows that come in that order.

**Fix.** Rows whose order is kept by themselves are not sorted for a limit.

**Cost.** None. They are still sorted in a statement that must hide places.

**Test.** `RepeatedLimitsTest.testViewReadsNoMoreOfASeriesThanItsLimitNeeds`, which failed without the fix.
