# The first two minutes belong to the compiler

**Problem.** With 8 workers and 3 coordinators on 8 cores, the mix ran at a third of its final speed
for its first half minute and took two minutes to level off. CPU by thread showed why: the eleven
JVMs each compile the same code, and their compiler threads took 40 ms a query in the first round,
more than the joins. Until C2 reaches a method it also runs profiled, several times slower.

**Options.** Atlas at 0.0025, four rounds of 30 s straight after loading, queries a second. Each letter
is one 8-core machine; machines differ, so compare within a letter. One run each.

| machine | flags | 1st | 2nd | 3rd | 4th |
|---|---|---|---|---|---|
| A | none | 68 | 105 | 175 | 197 |
| A | **less inlining** (`FreqInlineSize=100`, `InlineSmallCode=800`, `MaxInlineLevel=8`) | 91 | 188 | 208 | 221 |
| B | none | 72 | 128 | 188 | 212 |
| B | **less inlining** | 93 | 182 | 214 | 212 |
| C | no C2 for gRPC, Calcite, ZooKeeper and our planning code | 49 | 92 | 114 | 115 |
| C | much less inlining (50, 500, 6) | 60 | 100 | 117 | 125 |
| D | less inlining, and no C2 for those libraries | 84 | 136 | 153 | 157 |
| D | less inlining, `InlineSmallCode=400` | 80 | 139 | 161 | 166 |
| E | C1 only | 61 | 65 | 72 | 79 |
| E | less inlining, huge pages, less unrolling, fewer recompilations | 94 | 184 | 198 | 207 |

**Chosen.** Less inlining. It gains half again in the second round and loses nothing when warm.

**Wrong guesses.** That the libraries were what took long to compile: keeping them from C2 saved little
and doubled the cost of every call between nodes for good. And that a young generation small enough
to stay in the cache (6 MiB) would speed up the batches: `land_use` went from 118 to 132 ms of CPU,
on a busy machine.

## The first forty queries after a bulk load

At scale 0.02 on eight one-core workers, the first mix had a p99 of 28 to 39 s and later ones 5 s. Forty analysts are
over 1% of a mix, so what the first of them wait *is* the p99. A profile of one worker showed three causes. All figures
below are single runs on a heavily shared machine, up to twice as slow as a quiet one; they are the slowest query's wait.

| | fresh JVMs, rows already merged | straight after the load |
|---|---|---|
| 14d5571 | 20 s | 37 s |
| folding, and a merge that reads whole chunks | 15 and 20 s | |
| + a rehearsal | 13 s | 28 s |
| + the merge gives way to queries | | 22 s |
| + **the load waits for the merge** | | 12 s |

1. **The compiler** took 39% of the worker's first 20 s, and the rest ran interpreted or profiled. Workers are idle while
   a gateway reads a large load, so a worker that holds 8 MiB now *rehearses*: it makes up three tables and sends itself
   joins of them, by the path of real tasks. It pauses for real work. It costs about 10 s of CPU once; on eight shared cores
   that made a load at scale 0.0025 take 32 s instead of 25. Borders are not rehearsed, and the compiler still takes a fifth
   of the first seconds. The JDK's ahead-of-time cache was not tried: in 25 it holds profiles but no compiled code.
2. **The merge of the four writers' parts** ran just as the analysts began. They had pinned the old parts, built join indexes
   on them at about twice the usual cost, and built them again after the merge. Making the merge give way only stretched it to a
   minute. So the load now pays: the last of several large loads that ran side by side waits for the merge, within a limit.
   The first limit, 20 s, was too short: with three such clusters on one machine the merge ended 15 to 27 s into the mix, whose
   p99 was 19 to 26 s. With a minute (513f2f6), one cluster on a shared machine gave 8.9 s, once. The two are not a controlled pair.
   Merging the spools at the gateway would write the rows once, but ties the fates of separate transactions, and works only
   when all use one gateway; it was not built.
3. **Every small load threw indexes away.** A table of 40,000 polygons counted as small, so 40 new rows had all of it rewritten,
   and every join index on it was built again: 14 to 25% of a warm mix. A part that dwarfs the others now waits two quiet minutes.

What is left is building the join indexes once, about 3 s on each worker there. **Wrong guess:** that index building was the
main cause. It was a fifth.

## Indexes built ahead

**Problem.** With the merge out of the way and the code rehearsed, the first queries still waited five times as long as later
ones. In a worker's first 12 s, building join indexes was now 28% of its CPU, the compiler 22% and the collector 10%. Putting
the building off gains nothing, since testing a block directly costs about as much. It can only be done earlier.

**Chosen** (`Foresight`). Workers are idle while a gateway reads a load, and the load already waits for its merge. So a worker
indexes each of the six largest spatial tables against each of those that hold shapes, whether or not anyone will join them:

- a merged part, before it is committed, but only where the worker is the preferred replica. That also keeps a compaction
  from throwing away the indexes that running queries depend on;
- everything else, while it has no task and is writing no segment. A task stops it within a block.

It knows no query, and builds the very blocks that queries would. Atlas at 0.0075 on three one-core workers, the mix straight
after the load; single runs on a heavily shared machine:

| | before (a4992f5) | with it (e55f84a) |
|---|--:|--:|
| first 12 s: p99 | 6.6 s | 2.2 s |
| first 12 s: `viewport` p99 | 0.92 s | 0.82 s |
| first 12 s: queries a second | 24 | 37 |
| the next 30 s: p99 | 1.5 s | 1.3 s |
| after that | 1.0 s | 1.2 s |

Later runs had 1.9 to 2.5 s over their first 20 s. With Atlas's own script, loads arriving, and the coordinator on the workers'
three cores, the first 100 s had a p99 of 4.6 s before and 2.3 s after; the worst query took 7.1 and 3.1 s, and `viewport`'s p99 was
0.85 and 0.74 s. Throughput was 39 and 37 a second, and other changes came between those two runs.

**The price**, for a worker: 2 to 3 s and 12 to 27 MiB for the merged points, which
the load waits for; about 7 s and 25 MiB for the nine pairs of shapes on all three replicas, while the points were still being read;
and the rest of a tenth of its heap for the other replicas' points, later. Some of that is for joins that Atlas never asks, such as
parcels with parcels. A load from one connection has no merge, so queries that follow it at once still build their own indexes.

**What failed.** The first writer's part is a whole table until the second commits, and two workers in six spent 2 to 3 s indexing it.
Hence the rule about segments being written.

**Is the rehearsal still worth it?** It is the main reason that a small load costs more than at `baseline` (3229cea): at 0.0025 on eight
one-core workers it takes 80 of the 250 s of CPU that the cluster has used by the end of the load. Two runs each, likewise shared:

| made-up maps | a worker's CPU by the end of the load | p99 of the first 10 s | `viewport` p99 |
|---|--:|--:|--:|
| none | 12, 11 s | 3.5, 3.6 s | 1.8, 2.2 s |
| one | 18, 18 s | 3.1, 2.7 s | 1.8, 1.5 s |
| **two, as before** | 23, 23 s | 2.2, 2.1 s | 1.0, 1.1 s |

The wait is the main job's number, so it stays. With cores to spare it did not lengthen the load (24 to 35 s in all six runs).

**Sparse parts.** A late load's few points lie all over a worker's area, so the box around eight of them covered dozens of parcels,
each of which was decoded for nothing. A shape is now read only if a point is in its box. Indexing 10,000 points against Atlas's
reserves, burns and parcels at 0.0025 went from 193 to 104 ms of CPU, 80,000 from 276 to 212, and 10 million stayed at 1.9 s.
