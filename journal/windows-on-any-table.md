# What made other joins dearer on 96 workers

**Problem.** On 96 aged workers, 40 analysts got 15.8 of `variety`'s queries a second, with a p99 of 13.9 s. The aim is 40 and 3 s. The run was of 3ff2fc71, and lasted 45 s.
Its 870 queries cost the workers 2,339 s, or 2.7 s each. One worker alone needs about 16 ms for its share, which would make 1.5 s.

| kind, from the text of each query | queries | share of the CPU | MB exchanged | mean workers |
|---|--:|--:|--:|--:|
| whole map: totals, grids, percentiles, rankings, listings and chains of points | 201 | 58% | 4,218 | 51 to 66 |
| whole map: predicates between shapes | 10 | 12% | 2,281 | 82 |
| whole map: centroids and overlays | 18 | 9% | 91 | 79 to 90 |
| whole map: distances, self-joins and the nearest | 38 | 11% | 1,567 | 86 to 95 |
| a window or a region: centroids, distances, shapes, overlays, self-joins and the nearest | 158 | 8% | 214 | 13 to 41 |
| a window or a region: all others | 445 | 2% | 10 | 1 to 5 |

## Three causes that grow with the cluster

| cause | how it showed | mend |
|---|---|---|
| **Only a window on the root pruned tiles.** The root is the table that should not move, which is often not the one with the window | Burns in a small box, joined with parcels, went to 56 to 96 workers and cost up to 7 s. So did points in a box that are near a burn, and left joins from shapes to points | `Windows` carries a window along every edge that needs a match, widened by each table's span and by the distance |
| **A broadcast subjoin carried shapes that only its conditions read** | One chain of burns, rivers and parcels cost 174 s and 2 GB, or 7.5% of the run. On 32 workers its plan carried 216 kB of burns. Beyond 1 MiB nothing is broadcast, and each of a river's workers asks all the others, which is the likely cause there | Columns that no output reads are sent as NULL |
| **A table with rivers became the root** whenever the other had fewer rows after its filter | Each river asked all workers along it, and no window could prune, since the table's span is the map's | `NetworkCost.ofRoot` |

On 32 workers in one process, at scale 0.004, with even shares:

| | before | after |
|---|--:|--:|
| that chain, KiB through the busiest node (second mend) | 6,791 | 174 |
| workers of six joins of burns in a window with reserves (third mend, with the first in place) | 32 | 10 to 26 |
| bytes of 54 of `variety`'s joins of shapes with reserves (second and third) | 2.9 MB | 1.2 MB |

The 54 answers were equal. The third mend changed the order of tables in 7 of 500 of `variety`'s queries, and in none of Atlas's. With the first, most joins in a window went to under 13 workers. That map is 3.8 degrees wide, and a window is widened
by the span of the largest burn, so a larger map gains more. CPU was not compared, since the machine's load was 120 to 180 and the compiler was at work. **No run on 96 workers was made after these changes.**
Two more causes had been [mended just before](scaling-law.md): remote probes returned whole rivers, and every query indexed its rim again.

`variety check` then compared those 32 workers with one worker of release 0.4. All of 600 answers were equal, and all of 400 more after deletes from all four tables and a load of burns.

## What stands in the way

- **Most of the CPU is the path from points to totals,** which does not grow with the cluster. In the workers' profiles it has 46%, the compilers 14% and the collector 5%. Searches for the nearest have 2.4%, and those by distance 1.8%.
  So the mends above can save a fifth of the CPU at most. The workers were about half busy, and a wide query's last task stalled for 2 s, so the rest is balance and queues.
- **A window on a table with rivers** prunes nothing, because a river that meets it may reach anywhere. The broadcast subjoin learns whether one does, but only after the tiles are chosen.
- **A centroid** of an invalid polygon may lie outside its box, and no statistic says that a table has none. So a window on burns does not prune `ST_Contains(b.geom, ST_Centroid(p.geom))`. One such query cost 47 s.
- **A window around a row that is found by its id, and a distance in metres from rivers,** each first ask every group. That costs little CPU, but waits in the longest queue.
- **A recursive walk** takes 4.7 ms a step on two cores, of which the gateway has 3. A quarter of that is the compiler, a fifth is translating and optimising the step again, and a fifth is its call.
  The case of 4,000 steps needs 2.5 ms, so it needs an operator that keeps its plan and its side between steps.
  It is no regression: on one fresh worker and two cores it took 24.6 and 26.6 s, where release 0.4 took 25.6 and 36.5.
- **`dbscan`** now clusters once, without cells, where statistics say that the points fit one node. That should save over half of its CPU by the profile, and was not timed.
- **A nearest search with `OFFSET` beside a selective equality** was still slower than in release 0.4, and [is now level](costs-by-turns.md). For 1,000 probes and 200 of 200,000 rows for each key, the last six of twelve runs took 222 to 301 ms, against 101 to 198. That was one worker on two cores of a busy machine.
  Its heaps box each pair's keys, which was a quarter of the worker's CPU. Filtering each batch by the heaps' worst distances gained nothing (192 to 330 ms against 244 to 316), probably because one batch has all the pairs of a probe.
  The test is now made pair by pair, and its gain is within the noise. Another sixth goes to copying points out of objects after the hash join.
