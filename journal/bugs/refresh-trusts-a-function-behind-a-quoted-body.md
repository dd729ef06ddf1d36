# A refresh trusted a function behind a quoted body

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** An administrator's view called a function whose quoted body called a loader's. The loader replaced that by `ST_EstimatedExtent` of a protected table, and refreshed the view.

**Cause.** The authors were collected before planning, by a walk that skipped quoted bodies of one expression. It did not know policies either.

**Fix.** The walk follows every body that is not bound. Planning also reports each view, function and policy just before it runs, so a text that the walk misses still counts. A policy's subqueries must be readable by its table's owner.

**Test.** `TwinDatabasesTest.testRefreshTellsNothing` and `OneDoorTest.testRefreshLendsAPolicyNoRightsOrParameters` failed without the fix.

**Cost.** A refresh fails if another role's policy reads a private parameter that is set, or a table which that role cannot read.
