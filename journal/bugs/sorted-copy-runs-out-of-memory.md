# A few large rows among small ones could not be copied

**How it showed.** With 12 rows of 5 to 10 MB among 20,000 small ones, on three workers with heaps of 512 MiB, release 0.4 failed 15 of 15 `COPY TO` and 15 of 15 `CREATE TABLE AS` with 53200. Now none of the 30 fails.

**Cause.** A sort cut its runs into batches by the mean size of a row. Large rows that follow each other in the order then shared one batch, which the merge had to hold three times.

**Fix.** Each batch of a run is measured, and cut until it is small. Besides, a sort's ranges are now about 8 MB each and seldom spill, a write sorts only keys, and a shuffle writes smaller pieces instead of failing when memory is short.

**Test.** `ExternalSortTest.testSortsFewLargeRowsAmongManySmall` failed without the fix.

**Left.** The other sighting, 17 failures among 100 large copies at once, was not tried again. A row of over a sixth of a query's memory still cannot be merged on disk.
