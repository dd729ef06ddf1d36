# A replica with a gap counted for a load's quorum

**Mended.** The review of 7e613a31 saw a load acknowledged while its tiles had one healthy replica, so that one more crash would have made the table unreadable.

**Cause.** `ReplicaTally` counted any worker that had synced the load itself.

**Fix.** A replica counts only if it has all the committed rows of the tile too. [The design](../whole-replicas.md) has the options and the cost.

**Test.** `ReplicaTallyTest.testReplicaWithAGapDoesNotCount`, and the simulation's referee. Both failed without the fix.
