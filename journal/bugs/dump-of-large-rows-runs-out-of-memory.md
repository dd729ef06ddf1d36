# A dump of very large rows ran out of memory

**Found by** an independent test of [the fix](copied-out-rows-follow-hidden-places.md) that exposed it.

**How it showed.** `COPY TO` of 40 rows of 15 MB failed with 53200 on heaps of 700 MB. Release 0.3 streamed them.

**Cause.** `COPY TO` now sorts, and a sort merged all its runs at once. That holds at least one row of each run, three times over.

**Fix.** If the runs' largest batches would take over 70% of the budget, groups of them are merged into longer runs first. That mends `ORDER BY` too.

**Test.** `ExternalSortTest.testSortsMoreRunsThanOneMergeCanHold` failed without the fix, and the case in `faults/cases` now holds.

**Cost.** Each further pass writes the rows to the scratch file again.

**Left.** By reading, a row of over a sixth of a query's memory still cannot be sorted on disk. `backup` and `query --files` do not sort.
