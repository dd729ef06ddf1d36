# Why a growth was slow, and the minutes after it slower

**Problem.** Under Peak, growing from 12 to 15 workers took 65 to 135 s, where cab2c210 took 33 to 84. The phase after it answered 42 to 69 queries a second, against 116 to 169 before.

**Method.** Six workers with a production share each (scale 0.015) grew to nine, from one copy of the same directories. Then came 30 queries and 60 loads a second.
All fifteen nodes shared six cores, and the workers were profiled. There is one run of each build. In the second, the old workers were colder, since a new build discards stored indexes. So trust the samples more than the waits.

**Wrong guess:** that the new workers were cold. They were the lesser cost. The givers had not been touched by the move, and yet did the most work.

| cause | how it showed | mend |
|---|---|---|
| A taker kept its turn among the fetchers while it warmed up, and only two had a turn | two waves, each 25 s of copying and 26 s of warming up | The turn ends with the copy, and at least three workers fetch |
| Rows that had moved away counted as deleted. Each task united a third of 30 million points with the few real deletions, in a new bit set | `StoredTable.deleted` had 10% of the givers' samples, and `countIn` 6% | A scan keeps its *surplus* rows apart, and never unites them |
| Those "deleted" shapes were over the 1,024 that a rollup allows. A giver then had no rollup until its shapes were rewritten, which may be never | a minute later, scans for pre-aggregation had 880 samples, and now 296 | Surplus is no deletion. It enters a rollup's key only if it can match the task's points |
| All three mirrors of a giver shrank their shapes at the cutover, and indexed them anew | merges had 21% of the givers' samples, and now 9% | A large segment is shrunk 2 to 10 minutes later, at another moment on each mirror |
| A new worker did not join its copied shapes before the cutover if it had had a checkpoint, even one without keys | the joining came minutes later, under queries | It joins them until a checkpoint gives it keys |

| | af683791 | with all five |
|---|--:|--:|
| the growth, s | 106 | 59 |
| queries a second in the next 30 s, of 30 | 25.2 | 29.4 |
| their p99, s; that of windows | 15.0; 3.5 | 10.9; 0.7 |
| a giver's CPU in the second half of those 30 s | 7.4 to 8.0 | 4.3 to 5.8 |
| samples in all workers' tasks, in 20 s after that | 3,001 | 1,937 |

The changes were not timed one by one; the middle column of the first table has each one's share. Leaving the surplus out of a rollup's key came after this run, in which the givers built all rollups again (16% of their samples). Its gain is not measured.

**What is left.** The first 15 s after a cutover are still slow. The givers build the rollups of the chunks that the move has cut, and the new workers compile the feed's code, which no replay runs.
A shrunken segment of shapes is still indexed anew, only later.

## The bytes of a repair

A copy also wrote eight bytes of scratch for each row at its giver, beside a point's 30 or so. That was the order of its merge, which is now spilled as runs. The bytes on a cluster were not counted again.

The plan itself can still copy over twice what two of 32 workers held. These are 14 random pairs in three zones, on Atlas at scale 0.005, as the least and the most of copied weight over held weight.

| plan | drained in turn | lost together |
|---|---|---|
| as it is | 1.38 to 2.30 | 1.18 to 2.22 |
| no reinsertion of shards | 1.30 to 2.18 | 1.28 to 2.07 |
| and regions of up to 1.09 times the mean | 1.24 to 2.07 | 1.17 to 2.10 |
| and no refilling of spares | 1.07 to 1.97 | 1.07 to 2.04 |

None was kept. Each gives up balance or compactness, two left some layouts that needed another move, and none stays under 2, even before the stored indexes add a tenth.
A loss in the smallest zone dissolves a group, and every shard that then changes its region is copied three times. Meeting the target needs regions of unequal size. `RepairCopiesTest` shows the miss.
