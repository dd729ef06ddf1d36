# EXPLAIN told where removed rows lay

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** The plan of `ST_X(geom) < 13` had a rectangle whose corner was a place from before an `UPDATE`.

**Cause.** The optimiser cut its window to the extent of all rows ever stored, and was blinded only for tables that the role cannot read today. The radii of a nearest search came from the same extent.

**Fix.** A table with removed rows is planned as if it had rows everywhere, unless the role owns it; see [one door](../one-door.md).

**Test.** `OneDoorTest.testPlanOfAnEditedTableIsShownWithoutItsExtent` and the family `plans` of `TwinDatabasesTest` failed without the fix.

**Cost.** The role `reader` may be shown another plan than it would run. Other roles run the blind plan.
