# RETURNING failed under a policy

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** `RETURNING id` of 1,500 detailed polygons failed with 54000 for a user whom a policy binds.

**Cause.** The list's plan had a barrier, which was taken for a subquery. So every column was kept and counted.

**Fix.** A barrier there stands for the table's row.

**Test.** `OneDoorTest.testReturningUnderAPolicyKeepsOnlyItsColumns` failed without the fix.

**Cost.** None.
