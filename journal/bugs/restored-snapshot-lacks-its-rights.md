# A restored snapshot had no grants or policies

**Found by** an independent reading of the manual, whose guarantees say that a restored backup keeps both.

**How it showed.** After `restore --snapshot`, only owners could read the tables.

**Cause.** The past is read with today's rights, which may name columns that did not exist yet. So the dump of a snapshot left them all out.

**Fix.** A table or view keeps its policies, and the grants that held both at the snapshot and at the backup, if its owner, policies and switches are the same on both days. Otherwise it comes back closed, as before. So does one that was dropped in between, and any in a snapshot of release 0.3, which did not record changes of rights.

The rights of the snapshot's day alone would undo a later `REVOKE`. Those of the backup's day alone would show a new reader the rows that were deleted before the grant.

**Test.** `RestoreBesideOthersTest.testSnapshotBringsTheRightsThatHeldBothThenAndAtTheBackup` failed without the fix. `RandomWaysBackTest` now demands of a snapshot all that it demands of a whole restore.

**Cost.** None.
