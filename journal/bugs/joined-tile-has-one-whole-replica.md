# A joined tile could have only one whole replica

**How it showed.** Seed 1374 of the simulation failed with "a tile was entrusted to fewer than two replicas", after unrelated changes had altered its schedule.

**The cause.** A cutover beside loads shares each old tile between its old and new replicas, and trusts that every later load has reached two of the new ones. That holds for each old tile, but not for a new tile that joins several.
A load that had been sent under the old layout was on the first and second new replicas for one old tile, and on the first and third for the other. Each row had two copies, so nothing was lost, but only one replica had the whole tile.

**The fix.** Such a cutover only moves the small tiles. The next round fills their new replicas, and then joins them.

**The test.** `SimulationTest`, with `-Dsimulation.first=1374 -Dsimulation.seeds=1`, failed without that fix.

## The second look

A reading by somebody who had not written that fix found it right for moves, and found the remaining race to be wider than was thought.
`Cutover` took any tile that stays on the same workers for ready, so the join itself was never proved. It needs no old layout: one load on the first and second replicas of one small tile, and another on the first and third of its neighbour, are enough.
The simulation did not check this, since it looked only at tiles whose replicas had changed.

**The fix.** A join always needs reports that two replicas have the whole new tile. No later load can be trusted, so `TileMover.join` asks for the reports inside the catalog's compare-and-set, at the very version that the join follows.
After four lost races it has priority over loads, and after seven it leaves the tiles apart, which is harmless.

Two other ways lost. Never joining under a feed would let the number of tiles only grow. Counting a load's quorum over all neighbours on the same workers would refuse loads that two replicas of each tile can take.

**The cost.** A move that joins tiles under a steady feed pauses commits for one to three rounds of reports, each for 2 s at most. That was not measured on a large cluster.

**The test.** `JoinedTileTest` lets such loads commit beside each round of copies; three of its five runs failed without the fix. The simulation's referee now checks every join, but 600 seeds did not reach the race in the old code.
