# A restored snapshot had no grants or policies

**Found by** an independent reading of the manual, whose guarantees say that a restored backup keeps both.

**How it showed.** After `restore --snapshot`, only owners could read the tables.

**Cause.** The past is read with today's rights, which may name columns that did not exist yet. So the dump of a snapshot left them all out.

**Fix.** The tables keep their policies, and the grants that held both at the snapshot and at the backup, if no role, membership, owner, policy, switch or grant on a schema or function has changed in between. Otherwise all come back closed, as before, now with the switches of both days. So do those in a snapshot of release 0.3, which did not record changes of rights.

The rights of the snapshot's day alone would undo a later `REVOKE`. Those of the backup's day alone would show a new reader the rows that were deleted before the grant.

**What failed.** My first rule judged each table alone, and an independent test broke it twice. A policy with `NOT IN` hid nothing once its list had come back closed (`restored-snapshot-opens-a-negated-policy`). And a group's later member, or a later `USAGE`, reached deleted rows (`restored-snapshot-shows-deleted-secrets`). Both cases hold now.

**Test.** `RestoreBesideOthersTest.testSnapshotBringsTheRightsThatHeldBothThenAndAtTheBackup` failed without the fix. `RandomWaysBackTest` now demands of a snapshot all that it demands of a whole restore.

**Cost.** An old snapshot of a cluster in use will mostly come back closed. A role that became a `reader` later still reads its tables without row security, as it would those of any old backup.

**A later grant option.** Grants were compared with their options, so `WITH GRANT OPTION` after the snapshot dropped a plain grant, and on a schema it closed every table. A grant now keeps what both days gave (`AccessControlList.common`). `testSnapshotGivesAGrantOptionOnlyIfItHeldOnBothDays` failed without that.
