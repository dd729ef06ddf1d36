# A dump of very large rows ran out of memory

**Found by** an independent test of [the fix](copied-out-rows-follow-hidden-places.md) that exposed it.

**How it showed.** `COPY TO` of 40 rows of 15 MB failed with 53200 on heaps of 700 MB. Release 0.3 streamed them.

**Cause.** `COPY TO` now sorts, and a sort merged all its runs at once. That holds at least one row of each run, three times over.

**Fix.** If the runs' largest batches would take over 70% of the budget, groups of them are merged into longer runs first. That mends `ORDER BY` too.

**Test.** `ExternalSortTest.testSortsMoreRunsThanOneMergeCanHold` failed without the fix, and the case in `faults/cases` now holds.

**Cost.** Each further pass writes the rows to the scratch file again.

**Left.** By reading, a row of over a sixth of a query's memory still cannot be sorted on disk. `backup` and `query --files` do not sort.
An independent test also saw `COPY TO` or `CREATE TABLE AS` of a few rows of 5 to 10 MB among small ones get 53200 on heaps of 512 MB, 3 times in about 60, and never in release 0.3. The cause was not found, no fix was tried, and no test shows it.
