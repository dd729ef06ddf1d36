# A move that was given up could leave a tile with one whole replica

**Found by** seed 1084 of the simulation, after [quicker epochs](../steps-of-a-small-load.md) had altered its schedule. It failed with "a joined tile has one whole replica".

**The cause.** A cutover beside loads first splits a tile that is to be split, and shares each small tile between its old and new replicas. Each small tile then has a quorum of its own.
If the new replicas turned out not to be ready, the cutover went back to the layout from before, and so joined the small tiles [without a proof](joined-tile-has-one-whole-replica.md).
One load could be on the first and second old replicas, and another on the first and third. No row was lost, but only one replica had the whole tile until a repair.

**The fix.** A cutover that is given up goes back to the old replicas, and keeps the split.

**The cost.** The tile stays split, as the move had wanted.

**The test.** `AbandonedSplitTest` commits two such loads while the new replica keeps losing its disk. It failed without the fix, and so did that seed.
