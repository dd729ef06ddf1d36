# A restart built on a record that a failed sync never wrote

**Shown by** the case `failed-sync-of-the-catalog-is-forgotten`: after a later power loss all copies were damaged, and an acknowledged load was gone.

**Found by** an independent test of power loss and full disks.

**Cause.** Linux marks the pages of a failed sync clean. The restart read the record from the cache, and its own sync had nothing to write.

**Fix.** A start writes the last two logs' records over themselves, and syncs them. A new snapshot would leave the hole in a log that ZooKeeper still reads, and a copy would need room on a disk that was just full.

**Test.** `FailedLogWriteTest.testStartWritesTheLogAgainBeforeItSyncs`. Without the fix, no byte was written.

**Cost.** A coordinator's start writes up to two logs once more.
