# One load from many writers

**Problem.** A load passes through one gateway, which parses, sorts and merges every row. By the costs in
`segment-files.md` that is a few microseconds a row, so hours for 4 billion. Separate loads scale, but
readers see them one by one, and each announces its own sample, which moves the rows of those before it.

**Options.** Weighed on paper; only the last was built.

| option | against |
|---|---|
| writers join one open load, and its leader commits all their parts | a second commit protocol: the leader must collect every writer's witnesses, and redo a delivery for a writer that has gone when a worker restarts; uncommitted parts are neither repaired nor moved |
| prepared transactions | the same, and they must outlive their gateway |
| ordinary loads into a staging table, whose parts then change tables | every row is written twice, once as it lands and once by compaction |

**Chosen.** Staging (`Append`). A segment knows its part and not its table, so the last step is one catalog
write. Until then the rows are as safe as any others: they are repaired and moved, a writer retries under
its label, and nothing is lost if the leader dies.

## Placing the tiles first

A writer's own sample describes its own file, and at 400 workers it is about 6 MB. So one connection writes
a sample, says how many rows it stands for, and keeps its transaction open (`Reservation`). The
reservation is the transaction's lease, so it ends with the connection, and outlives a controller.

While it stands the controller ignores weights. Counting committed rows beside the sample would count
some twice, and the small tables finish first, so the tiles would follow them and come back. Compaction
waits too, or a table would be merged again after every eighth writer.

Every load used to ship to the workers in the same order, sixteen at a time. Many writers would all have
queued at the same sixteen, so each load now draws its own order (reasoned, not measured).

## From files, on several machines

**Problem.** Only the generator had a command for all the steps, and its first machine drew the whole sample. It
cannot do that for files that lie on other machines. A command that died could not be resumed either.

**Chosen** (`BulkLoad`). Every machine reserves for its own rows; the controller already adds up the samples of open
loads. The machines know each other only through labels in `system.loads`, and every step is a labelled load, so
resuming is just running the steps again. A table of progress was weighed instead: it would be one more thing to
create, drop and race for. Labels have two traps, and `ManyWritersTest` has both. They outlive a staging table that
was dropped, so a share's label names that table's id. And they are forgotten after 20,000 loads, so the staged
rows are counted against the labels' before they are published.

The sample reads every row, since files are often in order of place. That was 4.4 s of a machine's first 16 s, with
2 million rows in four CSV files. In that run, through three gateways, a second machine's command and one gateway
were killed while writing. Run again, the command sent one of its two shares; a reader saw 0 rows 48 times, and
then all 4 million. In a load of Atlas at 0.0025, one worker was killed while the rows were written, and another, with the first
machine's command, during the merge; run again, the command published all the rows, and the ten answers were right. A resumed machine's reservation is newer than the staging table, so the shares that were there
may be merged once more than they need be.

## Written once, or twice

**Problem.** Each writer leaves a segment on each worker, which merges them. So every replica is written twice, and
the load waits for that.

**Options.**

- *Leave large parts as they land* (131907c). Built, and measured below.
- *A worker merges the writers' streams as they come.* Segments are written a column at a time, so this needs a second
  format for rows in flight, and all the writers sending at once: 25,600 streams in step at 400 workers. No share would
  be saved before all were, so one lost gateway would cost the whole load. Not built.
- *A gateway merges the spools of its loads.* That ties the fates of separate transactions, and still leaves a segment
  for each gateway. Not built.
- *Writers exchange rows by key range first.* The receiving gateway must spool them, so the second write only moves,
  and the rows cross the network once more. Not built.

Atlas at 0.0075 on three one-core workers, which is a production worker's 30 million stored points. The mix began as
soon as the load was acknowledged. One run each, by turns, on a heavily shared machine: trust the bytes and the CPU.

| | 4 writers: once | twice | 16 writers: once | twice |
|---|--:|--:|--:|--:|
| written by a worker, MiB | 1,060 | 2,169 | 1,061 | 2,284 |
| a worker's CPU up to then, s | 25 | 37 | 24 | 38 |
| acknowledged after, s | 53 | 73 | 80 | 92 |
| first 20 s: p99, s | 7.0 | **2.5** | 23.2 | **1.9** |
| first 20 s: queries a second | 22 | 45 | 3.9 | 45 |
| after 50 s: workers' CPU for a query, ms | 46 | **35** | 77 | **34** |

**Chosen.** Twice. Every part is searched against the shapes on its own, and its points are too sparse for whole runs to
lie inside a polygon, so the cost of a query grows with the writers: 1.3 times with 4 and 2.3 times with 16. The 400
machines had 64. The second write, with the indexes that [come with it](warm-up.md#indexes-built-ahead), costs a worker
12 to 14 s of CPU once, which 4 writers' parts would have cost it again after some 3,500 queries, and 16 writers' after 1,000.
The first 20 s flatter it, since parts that stay apart are not indexed ahead; before there was any such indexing, a merged
table's p99 was 6.6 s against 9.2 s.

So the wait stays, and a load from many writers now merges *before* it is published: readers never meet its pieces.
