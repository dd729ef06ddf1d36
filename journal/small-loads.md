# Small loads, and the joins after a merge

**Problem.** On 400 machines a late load waited 15 to 31 s. I expected it to be queueing behind the analysts, but nothing on
its path waits for a task. It is not small: a thousandth of Atlas is 4 million rows, on every worker, through one gateway.

## What the gateway spends

One thread replayed the gateway's part for a real placement on 400 workers, with the segments thrown away. CPU in seconds, warm:

| | before | now |
|---|--:|--:|
| parsing, keys and statistics | 2.1 | the same; the benchmark's client needs 1.9 to make the rows |
| sorting into runs | 0.9 | the same, on a second thread |
| a sample for the controller, which ignores so small a load | 0.4 | not made |
| merging 400 segments, on up to 16 threads | 7.4 | 2.6 |

A worker's rows lie in 33 ranges, and so in small pieces all over the runs. Each piece of each column cost a block of 64 KiB,
read and checked twice. A profile of Java code hid most of that, since it was the kernel's time.

| option | |
|---|---|
| **read the runs back once, if they fit in the load's share of the heap** | built: the table |
| read them through the buffer pool | a gateway's has 64 MiB, and these runs are about twice that |
| send each row once, and let the replicas copy it | dozens of segments a worker, each synced; not built |
| let workers assemble their segments, as for [a query's rows](parallel-writes.md) | the rows arrive in no order, so every worker would call every other; not built |

A sender also used to wait for its worker's sync, which made 25 waits in a row at 400. It now goes on to the next.
About 5 s of CPU remain, 2 of them on one thread. **Whether that meets 3 s on 400 machines was not measured here.**

## Who is called

A load into one tile called every worker four times or more.

- *The probe.* A load must be refused while any tile is out of reach, so some replica of each must answer. Trusting an answer
  of a moment ago would call nobody, but would accept a load just after a tile was lost; it was not built.
  `Witnesses` is a greedy cover instead: 6 of 10 workers, 35 of 50 and 284 of 400, so **it saves little**. Choosing it anew for each load, to prefer
  the workers that it writes to, took 67 ms at 400, so it is chosen once for a layout. All are asked if one is down, or if they prove too little within 0.3 s.
- *Repair and compaction* now ask only the replicas of the new parts. The regular poll still asks everybody.
- *The survey of weights* waits until the parts that came and went have a thousandth of one worker's rows, or a giant.

## A merged segment inherits its indexes

Only [likely joins](warm-up.md#indexes-built-ahead) were indexed before a merge was committed: the main parts of large tables, at
4,096 rows a worker or more, on the preferred replica. Now it also builds whatever blocks queries had used on the largest source, on
either side of a join. Translating the old indexes by a map of rows would be cheaper, but needs that map from the merge, and a join
of what no query had seen; it was not built.

Atlas at 0.0025 on 8 workers. An eighth of a table was deleted, which merges it at once; then nine of the ten queries ran once each.
Workers' CPU for them in ms, and the worst ratio of one to its warm cost; one run each:

| merged | 0.1 | now |
|---|--:|--:|
| nothing | 207 | 213 |
| burns | 811; 11 | 258; 3.6 |
| reserves | 817; 17 | 241; 3.2 |
| parcels | 317; 2.3 | 329; 2.8 |
| sightings | 320; 3.3 | 402; 4.1 |

**The two large tables gained nothing**, since their indexes were built ahead already. Their first query still pays, I suppose, to bring the new
file into the buffer pool and to summarise its blocks. The second is within 13% of the warm sum.

**Across borders.** [Indexes are now carried](shards-and-feeds.md) through a merge, but that gave up altogether if one shape crossed a border between two sources, or if there were over 4 million points.
In a run on 96 machines, one worker so spent 27% of its time joining merged rows again, though all workers together spent 2%. Such a shape now has the union of its copies' pairs,
and only one through which the merge draws a new border is joined anew. `JoinIndexTest` counts that; the gain was not timed.
In the next run there, 4.6% of all workers' time still tested geometry in merges, but now for blocks that the *sources* lacked. That fits the first join of fed rows, which a merge pays in place of a query. Nothing counts whether some had been evicted.
