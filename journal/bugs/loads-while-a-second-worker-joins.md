# A cluster of one worker refused loads while it grew

**Shown by** `loads-while-a-second-worker-joins`: an `INSERT` got 58000, with all workers up.

**Found by** the review of 2ac506ec.

**Cause.** A load needs two replicas as soon as there are two workers, but the tiles had one until the move was over.

**Fix.** A move begins by giving each tile with one replica its further ones, still empty (`Cutover.widened`). Loads go to them at once, and the old rows follow as in a repair. Since [only whole replicas count](../whole-replicas.md), such a load waits for that copy.
Acknowledging after one replica until the move ends lost, since it weakens what "saved" means.

**Test.** `ChangingWorkersTest.oneWorkerTakesLoadsWhileOthersJoinSlowly`, `HealingTest.aSecondWorkerIsAReplicaBeforeItHasAnyRows`.

**Cost.** That first copy is not throttled, and the move and the repair may both make it.

**Attacked.** Someone who did not write the fix read it beside the cutover and the collection of garbage, and found nothing.
