# A joined tile could have only one whole replica

**How it showed.** Seed 1374 of the simulation failed with "a tile was entrusted to fewer than two replicas", after unrelated changes had altered its schedule.

**The cause.** A cutover beside loads shares each old tile between its old and new replicas, and trusts that every later load has reached two of the new ones. That holds for each old tile, but not for a new tile that joins several.
A load that had been sent under the old layout was on the first and second new replicas for one old tile, and on the first and third for the other. Each row had two copies, so nothing was lost, but only one replica had the whole tile.

**The fix.** Such a cutover only moves the small tiles. The next round fills their new replicas, and then joins them.
A load that was sent under the old layout and commits between that filling and the joining could still leave the same state, until the next repair. No seed has shown that.

**The test.** `SimulationTest`, with `-Dsimulation.first=1374 -Dsimulation.seeds=1`, fails without the fix.
