# A move left behind the history of rows that were loaded and truncated during its last round

**Found by** seed 132 of the simulation, once its committers were [late and deposed](../one-committer.md), which changed what each seed does. Release 0.4 has the same code.

**How it showed.** A kept version could not be read at a tile's new replicas.

**Cause.** A move excuses the history that no worker reports, so that a lost table which has been dropped holds up nothing. But the reports are older than the version that the cutover follows.
Rows that were loaded after the reports, and truncated or dropped before the cutover, were in no report and in no live table. So they counted as lost.

**Fix.** A retired log that has a change after the reports' version counts in full (`ReplicaReports.requiredLogs`). The tile then waits for the next round.

**Test.** `RetiredLogTest.testMoveWaitsForRowsThatWereLoadedAndRetiredAfterTheReports`, and that seed, which failed without the fix.

**A second way.** History was also excused at keys whose replicas all missed one report, if no live table had rows there. A repair would have fetched it later from the old replicas, but a drain had returned by then, and their disks may be gone.
Now the keys of a replica that has not answered count in full, until it is written off: after the grace period, by an administrator's rebalance that found it absent, or by the urgent repair of a tile's last replica.
Waiting for every replica lost, since a lost table that was dropped would again block all moves. `HealingTest.testMoveWaitsForHistoryWhoseReplicasAllMissAReport` failed without the fix.

**Cost.** None that can be measured.
