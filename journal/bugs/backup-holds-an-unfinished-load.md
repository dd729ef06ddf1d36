# A backup held part of a load from many writers

**Shown by** a backup taken during `load --writers`. After its restore, that load failed until its staging table was dropped.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The staging table was restored, but not the labels that say which shares are in it.

**Fix** A restore leaves out, and names, a table whose name is the digest of another table and of a load that has shares among the manifest's labels.

**Test** `EarlierBackupTest.theRowsOfAnUnfinishedLoadAreLeftOut`.

**Cost** None.

**Attacked.** Someone who did not write the fix backed up during a real `load --writers`; the restore left out the staging table and had the rows from before the load.
