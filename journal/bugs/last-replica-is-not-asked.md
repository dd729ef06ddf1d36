# The last healthy replica is not asked (open)

**Shown by** `last-replica-is-not-asked`: two workers were killed in turn under one task, and after 30 s the query failed with 53000.

**Cause.** `CrashLimit` keeps a task under which two workers died off a tile's last replica, in case the task is what kills them.

**Fix.** None. A worker that is killed from outside and one that a task kills (a crash in native code, the kernel's killer) look alike to the survivor: a call that had begun breaks. Any rule that goes on in the first case goes on in the second, and then takes the tile's last replica, with all loads and every query of it. Only a sandbox for the task could tell them apart. The query does go on if a worker returns within the 30 s.

**Test.** `DispatchTest.theLastReplicaAnswersAfterTwoDiedUnderTheTask`, expected to fail.

**Cost.** None.
