# A stored sample computed its select list for every row

**Shown by** the case `stored-sample-computes-every-row`: five rows failed for a value in the last of 200,000, and 100 buffers took over a minute.

**Found by** an independent test of the fixes to rights. The [sort of stored rows](load-order-reveals-hidden-places.md) had caused it.

**Cause.** The sort that picks the first rows lay above the select list.

**Fix.** Without `ORDER BY`, the list is computed after that sort.

**Test.** `HiddenOrderTest.testStoredSampleComputesOnlyItsOwnRows` failed without the fix.

**Cost.** The sample still reads the ids of all rows.
