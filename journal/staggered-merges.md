# Mirrors take turns at large merges

**Problem.** Mirrors hold the same rows and get the same checkpoints, so the same merge falls due on all three in the same second. In a profile of Peak at f2506047 (six one-core workers, the full feed for 330 s),
the wide queries' p99 rose to 1.5 and 1.1 s in minutes four and five, after all workers had merged a large layer together. When the feed stopped, all six rewrote their 1 GB segment at once.
A gateway can route around one slow mirror, but not around three.

| option | |
|---|---|
| a random delay, as after a move | It needs no message. But it must be several times as long as the merge to make a collision rare, and a throttled merge's length is not known. Not built |
| a delay by the mirror's rank, or turns by the clock | The same guess at the length, and a dead mirror's turn is wasted. Not built |
| a lock in the catalog | Merges would stop with the catalog, and need a lease. Not built |
| a merge that waits inside its thread | It would hold one of two merging threads, and a bulk load that awaits its merges would wait with it. Not built |
| **ask the mirrors, and propose the merge again a second later** | built, as `StaggeredMerges` |

A worker marks itself as merging, and then asks its mirrors. If one merges, it drops the mark. So two that ask together may both stand back for a second, but cannot both begin.
A turn includes building the merged segment's join indexes. Meanwhile the others make any merge of under a quarter of the size, so a feed's layers do not pile up.

Nothing waits for a turn if it is under 16 MiB, if the worker has had [no query in the last second](bugs/idle-mirrors-take-turns.md), if its disk is short of space, or if a load or a move awaits it. A mirror that is silent for a second counts as idle,
and a worker merges anyway after ten minutes, or after 10 s without a query.

**Cost.** A large merge costs one call to each mirror, and one more for each second that it waits. The last mirror keeps its unmerged layers for up to three times as long.

**Not measured.** `StaggeredMergesTest` and `LayersTest` show the rule. Its gain in the p99 needs a run of Peak of six minutes or more, by turns.
A gateway is not told who merges, and learns it only from that worker's speed. Sending that with the worker's load would let it spare the worker from the first second.
