# A large cluster replaces only the replicas that it has lost

**Problem.** On 96 machines, wide queries waited 7 to 10 s beside the drain of one worker, at its start and again after its cutover. The workers that were last were not its mirrors.

The drained worker's group was dissolved, and its shards went to five neighbouring regions. Those were then too heavy, and passed nine shards on, each to three new replicas. So the plan copied three times what the worker held.
Five groups gave keys away. All three mirrors of each exported at once, and after the cutover all three derived their rims and indexes anew. A task took 0.7 to 1.2 s there, in place of 11 ms. The drained worker's own mirrors never passed a mean of 170 ms.

## The change

From 16 groups on, `Placement.plan` first tries to keep every tile where it is. Only the shards of a dissolved group move, each to the lightest region, be it next door or not. The two surviving mirrors keep their copies, so each shard is copied once.
That layout is taken unless it would count as drifted, or cuts too many shapes. Otherwise the old way runs. So `CALL system.rebalance()` now leaves a large cluster alone up to 1.1 times the mean, and [read-only copies](read-copies.md) even out the rest.

These are counts of plans for Atlas, placed by one sample and repaired by another (`ThinRepairTest`).

| workers, seed | copied over held | takers; the most that one takes of a region | groups that give keys | the worker's return copies |
|---|--:|---|--:|--:|
| 96, 40213, before (the real run) | 3.05 | 29; 0.36 | 5 | |
| 96, 40213 | 1.00 | 12; 0.11 | 0 | 1.00 |
| 96, 811 | 1.00 | 12; 0.11 | 0 | 1.00 |
| 60, 7 | 1.00 | 12; 0.11 | 0 | 1.00 |

The first version applied only to a loss. A return then copied 2.0 and 3.2 shares in the first two rows, and a second plan for the same workers could have begun the chain after all.

## What it costs

- A dealt shard is an island on its taker, and needs rims of its own. Many losses without a replacement lengthen the borders, until the limit of 1.5 times a fresh layout's cut brings back the old way.
- The two survivors are in twelve sets of replicas, and not in five. Routing would have sent up to twelve more tasks, or asked them for any of 4,096 unions, for which no rollup of shapes pays. That is what kept [incomplete groups](incomplete-groups.md) from landing.
  Under load, `MirrorAssignment` now reads all but four such sets as one. The survivors then see at most 32 ranges, as they did in the real run, whose tasks cost the usual 4 ms half a minute after the drain.
- Smaller clusters have too few regions to take a shard each, so the marked test `repair-copies-too-much` still fails.

## On 96 machines

a3ee9373 drained one worker beside Peak (seed 58309), with that day's cheaper moves too. Twelve workers took 0.06 to 0.09 of a region each, and nothing else moved. While they copied, the longest wait in any 5 s was 0.3 to 1.7 s, where it had been 7 to 10.

**The cutover still cost 10 s of waits of up to 7.6 s.** The two survivors' tasks took 0.2 to 0.7 s, and two takers' 0.2 to 0.4. Over 20 s, the survivors spent 16% of their core on building rollups and 8% on looking for stored ones.
So the 32 ranges that I had thought harmless are what stands in the way: the survivors lose no keys, so nothing warms them up, and yet the cutover changes every range that they are asked for.
The next thing to try is to go on sending them the whole former region, which they have totals for, and to hand the stand-ins their shards one at a time, as tasks of their own. That was not built.
