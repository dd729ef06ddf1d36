# A move could leave history behind that no single worker held

**Mended.** An independent test of moves read this in the code of 7e613a31. It was never seen on a cluster.

**Cause.** A dropped table whose rows are lost must not hold up moves, so a retired log was required only at keys where some worker held all of it. Two replicas that had each missed another load held it at no key. A tile could then move without it before they had completed each other, and their copies were collected.

**Fix.** A retired log is required wherever the workers could supply it between them.

**Test.** `RetiredLogTest.testMoveWaitsForARetiredLogWhoseChangesLieOnDifferentReplicas`. Without the fix, the tile cut over to an empty worker.

**Cost.** Such a tile moves only after its repair.
