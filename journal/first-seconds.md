# The first seconds after a bulk load

**Problem.** On 96 machines Peak met its targets once warm, but its first 35 s had waits of up to 15 s, though the workers had been idle for 71 s since the load.
A worker's log shows about 120 copies of rims in the first 25 s, with 20 MB in all. Each step replaced a rim's segments, and so its join indexes and the rollups that read it.

**Method.** Six workers held Atlas at 0.0075, which is half a production mirror's rows, and got 40 queries and 20 loads a second for 45 s. Two of them were profiled.
The machine had a load of 200 to 380 on 32 cores, so trust the CPU times more than the waits. Six workers have one border, and show only a little of what rims cost on many.

## What the first queries pay for

| s of CPU on two workers, in the first 15 s | tasks | of that, building rollups | compilers |
|---|--:|--:|--:|
| straight after the load, without the dress rehearsal | 10.4 | 2.2 | 14.2 |
| after the dress rehearsal and 75 made-up tasks | 7.3, 8.4 | 2.1, 2.5 | 6.5, 7.7 |
| compiled by real traffic, and then with all but the large join indexes dropped | 7.1 | 1.6 | 4.4 |
| the fourth 15 s of the first row's run | 3.2 | 0.2 | 4.4 |

**Wrong guess:** that the dress rehearsal had left little to compile. Code for chains on large segments was still cold, since the made-up queries joined only points with shapes.

## What changed

- **Rims are copied once the load is published** (`RimPrefetch`), for every pair of large tables of shapes in which the side has at most ten times the probes' rows. A rim of a smaller table also covers those of larger ones, since chains probe from there.
  Such guesses take at most half of the room for rims. Their join indexes are built too, and so are those of small tables of shapes.
- **Made-up queries include chains and semi-joins,** and go on in idle time for 40 rounds or two minutes (`Guesses`). A real task stops the one that is running.
- **What they built is on probation.** After 10 s of real tasks, a worker drops the rollups and postings that none of those has read.

| two runs of each, by turns, after the dress rehearsal | before | after |
|---|--:|--:|
| tasks in the first 15 s, s of CPU on two workers | 7.3, 8.4 | 6.1, 5.6 |
| of that, building rollups | 2.1, 2.5 | 1.2, 1.3 |
| compilers in the first 15 s | 6.5, 7.7 | 3.9, 4.1 |
| p99 of the wide queries, s | 8.1, 10.0 | 2.1, 1.9 |
| the longest wait in the first 5 s | 13.8, 13.7 | 3.7, 3.9 |
| copies of rims that queries caused on two workers, in other runs | 14, 12 | 0, 0 |

These runs restarted the workers and called the steps by hand, with a build from before the probation. "Before" had 75 made-up tasks, as this load gets before it is published; at production's size it gets 480. Rims and made-up queries were not measured apart.
Over all 45 s the tasks took the same CPU, 13 s. A further run went through a real load with the finished code: its ten checked answers and all writes were right.

**What it costs.** The load waits as long as before, since its made-up queries have the same limit. The rims took 0.2 s and their indexes 1.0 s, and were ready 2 s after the load was published.
The made-up queries then took 33 s of an idle core, and filled the 175 MiB that the cache allows them here, where real traffic had 175 too. A worker reads the catalog once a second until the load is published, for 90 s at most.

## What failed

- **Copying rims before the load is published.** The rows then belong to staging tables, and a rim is of one table's log. Those rims are dropped now, to make room.
- **Letting made-up chains ask their neighbours.** Their misses widened one rim from 0.2 to 5 MB, for joins that nobody runs. Such a task now fails at its first remote probe. It must not go on without the answer, since it could cache a wrong list.
- **Building rollups in the background** was dropped on paper. On one core the build competes with the plain scans that it would save, and those cost more than it does.

## What is left

The rollups of real queries cannot be guessed, and all three mirrors build each of them. That is about 0.6 s of CPU here and twice that in production, besides the scans that pay for them.
Sending each kind of query to one mirror at first would divide it by three.

## A worker that returns

A returning worker now copies the likely rims before it replays its mirrors' tasks. That took 4 to 6.5 s of its cold core, nearly all for their indexes.

Its replay was cut off after 20 s, which is before the point at which it pays. One worker of the same cluster was killed and started on a core of its own, under the same traffic, twice with each limit and by turns.

| limit of the replay | tasks replayed | ready after, s | compilers in the next 12 s, s | its tasks 24 to 36 s after it was ready, s |
|---|--:|--:|--:|--:|
| 20 s | 161, 154 | 29, 30 | 1.6, 1.3 | 0.5, 0.6 |
| 45 s | 2,028, 1,914 | 54, 53 | 0.9, 0.8 | 1.4, 1.6 |

The first 20 s go into deriving and compiling, at 125 ms a task, and later tasks take 13 ms. On 96 machines those 20 s held only 12 to 70 tasks, so real queries did the rest.
A longer limit for all would slow every rolling restart. So the first four rounds now run to their end, within the warm-up's minute, and only later rounds are cut off at 20 s. A worker that its mirrors need still stops at once.
**Its gain for clients has not been measured,** since these mirrors had time to spare and the machine was crowded. Nothing was changed for [a restart of everything](quicker-starts.md).
