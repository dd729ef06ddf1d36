# A subquery ran for the rows beyond the limit

**Found by** an independent test of growth.

**How it showed.** A page of ten sightings, each with a count of its neighbours, cost all pairs of the table.

**Cause.** The subquery became a join below the sort and the limit.

**Fix.** `SortTranslator` sorts and limits the rows first, and then computes the items that have a correlated subquery and are no sort keys, as PostgreSQL does.

**Cost.** The kept rows leave their workers, and lose the stored join indexes. At first every limit up to 20,000 went first: `LIMIT 1000` over all of 300 large polygons then took 579 ms in place of 24, and 10,000 of 60,000 took 517 in place of 210. So a limit of over 100 rows goes first only if its table has 25 times as many. Ten of 60,000 take 19 ms in place of 173. A subquery that needs a dependent join still runs for all rows.

**Test.** `RepeatedLimitsTest.testSubqueriesRunOnlyForTheRowsThatAreKept`, whose three cases failed without the fix.
