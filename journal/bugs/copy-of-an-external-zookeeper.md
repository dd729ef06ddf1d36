# A copy of an external ZooKeeper was not noticed

**Found by** reading the guards against [copied clusters](../clones.md).

**How it showed.** A coordinator started on a copy of the operator's own ZooKeeper. That catalog lists the original's running workers, which would have served it.

**Cause.** Copies were known only by the place of a coordinator's directory.

**Fix.** Such a coordinator writes a random number to its catalog, and asks up to 16 workers whether theirs has it (`CatalogChallenge`). It stops if the first answer is no.
Recording the connect string lost, since one ensemble has many names.

**Test.** `CopiedClusterTest.testCopyOfAnExternalZooKeeperIsRefused` failed without the fix.

**Left.** A gateway that is started alone does not ask. Nor does the test help if no worker can be reached at that start.

**Cost.** A start takes up to 3 s longer if all those workers hang.
