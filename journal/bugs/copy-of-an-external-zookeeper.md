# A copy of an external ZooKeeper was not noticed

**Found by** reading the guards against [copied clusters](../clones.md).

**How it showed.** A coordinator started on a copy of the operator's own ZooKeeper. That catalog lists the original's running workers, which would have served it.

**Cause.** Copies were known only by the place of a coordinator's directory.

**Fix.** Such a coordinator writes a random number to its catalog, and asks up to 16 workers whether theirs has it (`CatalogChallenge`). It stops if the first answer is no.
Recording the connect string lost, since one ensemble has many names.

A gateway that is started alone needs no coordinator to write to the workers, so it asks too, before it serves anybody. It cannot tell who runs its ZooKeeper, and so always asks.

**Test.** `CopiedClusterTest.testCopyOfAnExternalZooKeeperIsRefused` failed without its fix. `testLoneGatewayRefusesACopyOfAnExternalZooKeeper` was not run without its own.

**Left.** The challenge proves nothing if no worker can be reached at that start. A worker that has restarted since the copy refuses the copy's nodes by itself (`CallerFence`).

**Cost.** A start takes up to 3 s longer if all those workers hang.
