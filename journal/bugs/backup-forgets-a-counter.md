# A backup saved a serial counter as 0

**Shown by** `backup --jobs 32`, and an `ALTER TABLE ... ADD COLUMN` just after it began. The table had given out 100 numbers and kept 10 rows. After the restore its next number was 11.

**Found by** an independent test of the operator's tools.

**Cause.** The controller deleted the counter of every table that the latest version lacked, though the backup's snapshot still had it.

**Fix.** A counter stays while any retained version has its table. That covers a table that is dropped or replaced too.

**Test.** `CatalogTest.aDroppedTablesCounterStaysWhileASnapshotWithItIsPinned`.

**Cost.** While such a counter waits, the controller reads the retained versions at each trim. That was not measured.

**Attacked** by an independent test, at 0a74dcbe. Dropped, replaced and widened an altered table, and replaced its serial column, while `backup --jobs 32` ran; each restore went on with 101.
