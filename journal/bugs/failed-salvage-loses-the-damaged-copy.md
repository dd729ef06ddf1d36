# A forced start that failed half way lost the damaged copy

**Shown by** reading, and then by the test: the second `--force-recover` began a new, empty cluster.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** To go on from the sound part of a damaged copy, its files were moved to `zookeeper/damaged` and copied back. After a full disk or a crash in between, the next start took what had been
copied so far for the whole. If that was damaged too, it replaced the original.

**Fix.** The files are copied to `zookeeper/damaged` first, and only then cut where they are.

**Test.** `PowerLossTest.aForcedStartThatCannotKeepTheDamagedFilesChangesNone`.

**Cost.** None.
