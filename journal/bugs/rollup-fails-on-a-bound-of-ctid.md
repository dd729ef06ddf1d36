# A rollup failed on a bound of ctid

**Found by** an independent test of answers.

**How it showed.** A recurring count of a spatial join with `WHERE b.ctid > n` failed now and then with XX000.

**Cause.** The bound ruled out whole segments, so `PivotShapes` did not number their rows. A rollup is built without that filter, and looked them up.

**Fix.** It numbers all segments of the table, whatever the filter rules out.

**Cost.** Such a query numbers the other segments once. Others do no more than before.

**Test.** `RollupLineageTest.testRollupsHaveTheShapesThatABoundOfIdsRulesOut`, which failed without the fix.
