# A waiting DELETE removed a row that no longer matched

**Found by** an independent test of the new locks, before their release.

**How it showed.** A `DELETE ... WHERE NOT EXISTS (... UNION ALL ...)` waited for an editor who moved a sighting into a reserve, and then deleted it. The same `UPDATE` with `EXISTS` skipped a row.

**Cause.** Such a subquery is computed for the distinct values of the outer column, which come from a copy of the target's scan. The recheck let that copy read the old snapshot, so the subquery was empty for a new value.

**Fix.** `RecheckPlanner` lets every copy of the target's scan read the rows' latest versions. It tells a copy from another mention of the same table by the identity of the object.

**Test.** `LockWaitsTest.testDependentSubqueryIsComputedForTheChangedRow`. It failed with that part of the fix taken out, though only its `UPDATE` had its present form then.

**Cost.** None.
