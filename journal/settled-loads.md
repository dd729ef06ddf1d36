# When a bulk load may return

**Problem.** On 400 machines a load was [published while workers still merged it](bugs/published-unmerged.md), and Peak collapsed. The mend then was a longer guess at the time.
On 96 machines at f9f836b4 the guess held, but the load returned before the workers had the rims of the published tables. They copied those, and ran made-up queries on them, in the next 20 s. A client that began at once would have met that work.

## The wait

| option | |
|---|---|
| a time for each row | It was too short once, and a stuck worker costs all of it. 128b8ce3 has it |
| the gateway polls a counter of each worker | One more call for 400 workers, for what a worker knows by itself. Not built |
| wait for every worker that makes progress | One machine at a tenth of the speed would make the load ten times as long. Not built |
| **a worker fails the wait when its merges stand still for a minute; once two mirrors of every tile are ready, the others get as long again** | built, as `ProgressWatch` and `LoadSettling` |

The likely indexes are built to their end in the same wait. They used to stop after a minute.

## A merge that outlasts the wait

The last rule publishes rows that a straggler still merges, so that must cost nothing twice.

| option | |
|---|---|
| cancel the staging table's merge | It throws away minutes on the slowest machine. Not built |
| put off the checkpoint of the append until the merge has ended | No later change could be checkpointed either. The catalog trims a log without a replica that lags, and that one would then copy the whole table. Not built |
| **give the merged segment to both tables** | built. `RunningMerges` keeps a file out of a second merge, and `MergePlan.applyTo` exchanges the pieces |

The exchange is made only if the merge read no tombstones, since then it has kept every row. A staging table with deletions is merged again for its new table, but only after the first merge has ended.

**Starving.** A merge rested for two thirds of the time while queries waited, and they waited because it was not done. A merge of twelve or more large segments of a visible table now neither rests nor waits for a mirror's turn.
Twelve comes from [a measurement](bulk-load.md#written-once-or-twice): 4 parts cost a query 1.3 times as much as one, and 16 parts 2.3 times. It was not tuned.

## After the commit

Rims belong to the published tables, so they can be copied only after the commit. `system.append` now waits for that and for their indexes, and then gives made-up queries twice the time that they had before the commit.
This wait cannot be cancelled, so it ends after a minute at most.

**What it costs.** On the 96 machines these steps took about 20 s, which a load now includes. Nothing changes for an append of under 131,072 rows for each worker.
`bench/peak` with six workers ran three times for 128b8ce3 and for 5312a3dc, by turns. The load rose from 67 to 92 s, and the first phase's p99 of wide queries fell from 7.9 s and more to between 1.9 and 4.3 s. The later build also keeps its rollups across the publication, so that gain is not this change's alone.

## A trial with a straggler

Three workers loaded Atlas at 0.005 from 16 writers, and one was stopped for 14 parts in 15 of the time from the last write on. The other two were ready after 24 s, and the load was published a minute later, while the third still merged.
That one wrote 1.54 GB in all, as did a mirror, so it merged once. It then gave the same count and sum as its mirrors. The wait after the commit lasted 29 s because of it.

**Not measured.** No trial had queries beside such a merge, so the rule against starving is reasoned from the run on 400 machines. `AppendDuringMergeTest`, `LoadSettlingTest`, `ProgressWatchTest` and `RimPrefetchTest` show the rules.

## On 96 machines

At a3ee9373 the middle worker was ready 58 s before the last, and the wait after the commit took 31 s. Peak began within a second of the load's return. In its first minute, windows had a p99 of 0.086 s and the feed 0.26 s.
**Wide queries had 3.65 s, where 2 are allowed,** with waits of up to 5.2 s in the first five seconds. The rollups of the real queries cannot be guessed: building them took a sixth of the tasks' samples in the first ten seconds, and the compiler had 21% of the mean core.
A second burst came from [the export of read-only copies](cheap-moves.md#on-96-machines-again).
