# `system.append` was acknowledged while a tile was lost

**Shown by** `append-while-a-tile-is-lost`: an `INSERT` got 58000, and the append succeeded.

**Found by** the review of 2ac506ec.

**Cause** It committed without asking any worker.

**Fix** `QuorumWriter.requireStored` proves that every tile is in reach, and that two replicas hold the rows that are handed over. A retry under a committed label, and an append of no rows, ask nobody. The commit fails with 40001 if a table was replaced after that proof.

**Test** `LoadTest.anAppendNeedsTwoReplicasOfItsRows`.

**Cost** Two rounds of probes; not measured. An append is refused while a replica that missed a share has not caught up and another is down.
