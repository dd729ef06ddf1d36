# Rollups that outlast a merge, a move and a restart

**Problem.** On 96 machines, wide queries waited 7 s after a bulk load, 10 s beside a drain, and for over two minutes after a loss of power.
The guess was that all queries built the same rollups at once.

## What a cold worker does

One worker on one core held three production shares (scale 0.0075), as a mirror does. It was killed and started, and at once got 50 queries a second of the mix, nearly all wide. That is a mirror's part of Peak. Warm, it is a third busy.
The gateway stayed warm, and the worker had the ahead-of-time cache. The machine's load average was 25 to 80 on 32 cores.

| after the start, at f9f836b4, one run each | worst wait, s | back to normal after, s | Java samples in the first 50 or 20 s |
|---|--:|--:|---|
| the files of the join indexes are empty, as [unsynced ones](#syncing) may be | 34 | 50 | 35% building indexes, 14% building rollups |
| they are whole | 14 | 15 | 22% building rollups, and as much again in the scans that pay for them |

**The guess was wrong.** Each rollup was built once, since [one task builds and the others wait](herds-of-scans.md). But every derived thing had to be built once, in code that was not compiled yet, while the compilers took half of the core.

The profiles of the 96 machines agree, and add what one worker cannot show. Of 44,000 samples in the first minute after the loss of power:

| | share | what became of it |
|---|--:|---|
| indexes of rims: built ahead, carried through folds, or built by tasks | 20% | [rims are stored](stored-rims.md), with their indexes |
| indexes of points, built by tasks. 1,074 files were torn, mostly those of young segments | 6% | the files are synced |
| rollups | 6% | they are stored |
| key indexes, for the corrections | 5% | nothing. They have about four bytes a row, and take hardly longer to build than to read |
| reading indexes; summaries of their blocks | 3%; 2% | nothing |

## Syncing

The files of derived data were never synced, since they can be made again. But a loss of power takes them from all workers at once. `CacheFiles` now syncs each file and its directory, on the thread that saves them.
The checksums had kept every torn file from being believed, so this was a matter of time only.

## A name for a rollup

A rollup's key named the segments of its sides. So all of a worker's rollups were lost when the shards of a side were joined or shrunk after a move, when a rim's step changed which parcels lay inside the worker's keys, and when one shape of a side was deleted. Nor could such a key be written down.

| option | |
|---|---|
| Store only which plans had rollups, and build those at the first task | It saves the paying scans, but not the builds, and does nothing for moves. Not built |
| Name the sides' segments by their checksums, as the stored indexes do | It serves a restart only, and only if no side was merged. Not built |
| Key every rollup by the ids of the sides' rows | Written first, and never committed. Every task paid one more lookup for each chunk, and the rollups of made-up queries were lost when a load was published, since that changes the tables' lineage |
| **Keep the key, and on a miss look for a name that stands for the sides' rows** | built |

The name has the plan, the chunk's rows, the lineage of each table, and for each side a digest of the ids of the live shapes that are present at the chunk's keys (`SideDigest`). An id always means the same row within a lineage; a rewrite that keeps ids makes a new lineage.
The digest takes about a millisecond for a chunk and a side. It is computed only on a miss, and only if the segment has more points than the sides have shapes.

- A task that misses looks at the segment's `RollupShelf`. A rollup of that name which is still in the cache moves to the new key. Otherwise its file is read, if it has one.
- A file has the pivot's shapes by their ids, and the deleted rows that the build saw. So the ordinary extension and correction bring it to any snapshot.
- A rollup gets a file once real queries have used it in two rounds of 15 s. The file goes with its segment, after an hour without use, or when the disk is nearly full. All files together take about a quarter of the segments' bytes at most. Atlas's took 14 MB beside 1.1 GB.
- A plan that has files needs no history: its first task reads them.
- A shard of the bridge's table counts as large if nothing larger has its keys. It was joined afresh by every query until the shards were joined, minutes after the move.

**A trap that was seen on paper.** A shape that lies across two splits may count at the keys of one alone, as when a bridge's row is in a large segment here and in a small one there. The same ids would then stand for other totals. So the digest has the keys of each split too.

**What the tests found.** `RollupsUnderChangeTest` now also restarts its workers and rewrites their sides. At first it passed even with the bridge's outer shapes left in the digest on purpose, because rims never changed alone. Now they do, and that fault fails at seed 34, while 400 seeds of the real code agree with the plain path.
And `RollupTest` found that computing the name straight after a build could notice a cancellation, and lose the build. The name now comes once the cache has the rollup.

### What the files gain

The same worker and traffic, at 9310fdf6, with and without the directory `rollups/`. The join indexes were whole. The runs were by turns, with a new seed for each pair.

| | p99 of the wide queries in the first 35 s | the last 5 s with a wait over 2 s began at |
|---|--:|--:|
| without | 12.8, 13.2, 13.5 | 20, 20, 20 |
| with | 5.9, 7.9, 5.4 | 5, 10, 5 |

What is left is compiling: the compilers took 11 to 14 s of each of these runs. Digests were 7% of the Java samples, and have since been shared among plans, which was not timed.
**The gain in a move was not timed.** `RollupTest` shows only that no second build is needed.

### Reading the files

On 96 machines the thread that read the indexes got a tenth of its core, and took 3 to 6 s, and 11 to 33 s on four workers. Half of its samples were a checksum in Java and two calls to the disk for each record of 4 KB.
With a native CRC and reads of 256 KiB, a new JVM reads 100 MB in 430, 370 and 330 ms of CPU, against 790, 670 and 600, by turns.

## The first users of a new table

No file helps after a load. There the scans that paid for rollups cost more than the builds did (about 1,500 samples against 1,180 on 96 machines), as the ski-rental rule has it.
But that rule is for one who knows nothing of the future. Three tasks with the same plan, and no pause of 2 s between them, are a *rush*: more are sure to come, and the third builds at once.
That holds only for segments of over two million rows, and for a plan's first 32 builds. The price is that a user who repeats a query quickly, and then stops, has waited for builds that nobody reads.

The same worker, with compiled code and its indexes, got 67 queries a second for 10 s. A constant in five of the ten queries was changed for each run, so that their plans were new. One process ran both rules by turns, with a new seed for each pair. With all rollups built, such a run takes 1.4 s of CPU.

| | the tasks' CPU, s | p99 of the wide queries, s |
|---|--:|--:|
| paying by scans | 4.8, 4.4, 4.0, 4.1 | 2.9, 2.9, 1.8, 1.5 |
| with rushes | 4.6, 3.1, 3.1, 3.2 | 3.1, 1.2, 1.4, 1.3 |

The first pair shows no gain; the code of the builds was probably still being compiled. What is left is mostly the builds themselves, and the workers of the 96 machines are slower than this one. So **2 s in the first minute after a load is not assured.**

### On 96 machines

At a3ee9373, with all the changes of that time, the first minute after the load had a p99 of 3.7 s where it had had 6.2, and the longest wait was 5.2 s where it had been 7.3. These are single runs with different seeds. **The target of 2 s was missed.**
In the first 10 s, builds of rollups took about 0.75 s of the mean worker, and 1.2 s of the busiest. Folding rims had gone from the profile: 167 samples in all carrying of indexes, which is the feed's usual amount, against 1,726.

The busiest workers also spent 2 s in building the indexes of their rims, which the prefetch should have built. Of the 16 workers that logged that step, six had taken under 20 ms for it.
The cache had come to refuse indexes that are built ahead while paid values fill it, and the made-up queries fill it just before. Values on probation no longer count for that. This mend came after the run, and was not timed.
A second bad spell, of 4 s at 20 to 30 s after the load, had no unusual amount of building, and its cause was not found.

## Builds and hedges

A task that was cancelled lost its build, and the rollup's price doubled. A cold worker's tasks are the ones that lose to their hedges, so it might never get warm. A build now goes on for up to half a second after a cancellation, and no further one begins.
A cancelled task runs before all others, so this may delay a window by that much. It was reasoned, and not timed.

## What stands in the way after a loss of power

The same run ended with a loss of power of everything, two minutes after a drain. **The target, twice Peak's limits from 30 s after the start, was missed by far.** Wide queries waited 60 to 70 s, and the backlog was not gone after two minutes.
No file was torn, 252 rims came back from their files, and the typical worker read its indexes in 3.5 s. But all cores were full for 110 s, and the compilers took 15 to 30% of them throughout. Of 40,300 Java samples in the first 40 s of traffic:

| | share | why |
|---|--:|---|
| indexes built ahead or carried through merges | 11% | |
| finding and decoding stored rollups | 10% | Two thirds of it is the digests, about 1.4 s of a worker. On one worker without borders they had taken 0.4 s |
| indexes built by tasks | 10% | The feed's young segments and the rims' small layers have no files. The rims also grew again, by 652 copies |
| key indexes | 7% | They are not stored |
| rollups built anew | 5% | |
| summaries of blocks | 4% | They are not stored |

**So reading the stored rollups cost more than building them had** in the earlier run (4,200 samples against 2,450), though that run also paid with scans. Whether the files gain anything on these machines is therefore not shown.
The next step is to store each side's digest under the checksums of its segments, so that a restart computes none, and to store the merged runs of cells, which were over half of the decoding of `unprotected`.

Beside the drain, the digests and files took 2% of all samples, where one worker under late loads had shown 0.5%. Why they are computed so often there is not known; tasks whose ranges change are the likely cause. A sixth of that was one hash of the keys for each row, which has since been taken out of the loop.

## Not built

- **Fetching a rollup from a mirror.** The names would allow it if the mirrors' segments had the same bytes. It would save two of three builds after a load, about 1 s of each worker. A copy for a move has other row numbers, so it would not serve there.
- **Keeping a rollup when its own segment of points is rewritten.** That needs chunks by keys and ids in place of row numbers.
- The rollups of scanned shapes still go with their sides' segments. Each is one short build.
