# Temporary tables ended a small history

**Found by** an independent test of this release's fixes. No release had it.

**How it showed.** On a disk that was 83% full, a user without any right made 10 MB of temporary tables. The worker turned sick, and all history went, with a table that had just been dropped.

**Cause.** A late rule gave up any history on a disk that takes no write at all, so that dropping a small table frees its room. It did not ask what had filled the disk.

**Fix.** That rule holds only if history takes more of the disk than all that is there for a while.

**Cost.** Beside larger temporary tables, a small dropped table keeps its room on a full disk until they go.

**Test.** `DecisionsTest.testSmallHistoryGoesOnlyIfNothingPassingBlocksTheDisk` failed without the fix.
