# Loads by column

**Problem.** Ten million sightings took 11 s to load from CSV and 35 s from GeoParquet, where DuckDB takes 1.6. The floors were 4 and 10 times the speed of f2506047, and 3 times from a new cluster's files to the first answer.

## The profile

Four million sightings went into a new table of three warm workers, at f2506047. These are microseconds of CPU a row, from async-profiler and `/proc`, on a machine with a load of 30 to 130. Such cores run about half as fast as quiet ones.

| stage | f2506047, CSV | f2506047, Parquet | now, CSV | now, Parquet | limit |
|---|--:|--:|--:|--:|--:|
| the client, in all | 4.6 | 7.8 | 2.3 | 1.9 | |
| of that, reading and checking rows (now: on two cores) | 1.3 | not profiled | 0.45 | 0.19 | 0.1 |
| the gateway parses and checks, with the cutting of lines | 0.28 | | 0.02 | 0.02 | 0.01 |
| keys, sample and sketches | 0.15 | | 0.14 | 0.14 | 0.04 |
| sorting and writing runs | 0.15 | | 0.13 | 0.13 | 0.06 |
| the merge, for three mirrors | 0.22 | | 0.15 | 0.15 | 0.05 |
| the gateway, in all | 2.2 | 2.4 | 1.1 | 1.1 | |
| a worker stores one replica | 0.04 | | 0.05 | 0.05 | 0.03 |

The limits are calculated, and [add up](load-profile.md#the-limit-and-what-is-left) to about 0.35. The gateway's present figures are from Parquet, since it gets the same columns from both.
The first profiles used a timer that loses samples on many threads, so the old stages are too low, by up to a half. The totals come from `/proc`.

## The result

`bench/loads` ran six workers and all else on six cores of a quiet machine, with Atlas at 0.0025. **This is one run of each, not three**, at about b8047c8d. The digests of all the rows were equal.
The new build had made its caches with `prepare`, and the old one had not. The nodes rehearse at another time than they did, which is part of the first line's gain. Each later load waited at most 20 s for the nodes to be idle.

| seconds | f2506047 | now | times as fast | floor | CPU, old and new |
|---|--:|--:|--:|--:|---|
| a new cluster: four tables of CSV, and one join | 63.6 | 20.5 | 3.1 | 3 | 281, 89 |
| 10 million sightings, CSV | 15.6 | 7.5 | **2.1** | 4 | 49, 29 |
| the same, GeoParquet | 34.1 | 6.9 | **5.0** | 10 | 95, 22 |
| 149,000 parcels, GeoParquet | 4.4 | 2.0 | **2.3** | 10 | 15, 6 |
| a million rows of 45 columns, GeoParquet | 28.8 | 4.7 | **6.1** | 10 | 72, 16 |
| 100 rows, CSV | 1.6 | 1.0 | **1.7** | 4 | 4.3, 2.6 |

**So only the first floor is met.** Forty million sightings and three million parcels load with 160 MB for the client and 1 GiB for the gateway. They were not timed against the old build.

## What a client sends

| option | verdict |
|---|---|
| PostgreSQL's binary `COPY` | It has a length and a call for each value, and the gateway made an object of each. Not built |
| the codec between nodes | It trusts its input, and changes with each release. A backup needs a format that stays. Not built |
| Arrow's IPC | Its Java library is large and keeps its buffers off the heap, and every value would still have to be checked. Not built |
| sorted segments from the client | The gateway would have to check the order, the keys and the fragments, which costs as much as making them. Not built |
| **blocks of columns** (`ColumnBlock`) | Built, for loads, exports and backups. The gateway checks integers by their least and greatest, and points by the first and by a loop over the coordinates. All else goes through the code of binary `COPY` |

A column of the type `unknown` holds text, which the gateway parses. So the rows that take the general way need no second format, and the client's CSV writer is gone.

## How the client stays exact

The old fast path took a whole block of CSV or none of it. One quoted field, `NA`, or a double of 17 digits sent 3,000 rows the general way, and so did every polygon and all of Parquet.

Now **each value** that is not plain goes the general way alone (`ColumnFitter`), and the fast path never reports an error. It notes the bad rows, the general way names their faults, and the others are fitted again without them.
For shapes, the first of each kind and SRID in a batch goes the general way, and the rest are copied only if that changed nothing but its SRID. `ColumnFitterTest` compares both ways on random files and column types.

**Parquet** is cut by page, and not by row group. The reading thread only finds the pages, and the first task that needs one decodes it. So a file of one huge group is read in parallel too, in bounded memory.
Plain and dictionary pages are decoded here, in about 200 lines. The library's column reader makes several virtual calls for each value. It still reads the rarer encodings, and assembles nested fields on the reading thread.

**Read once.** A new table's types must fit every row, so its files were read twice, after a third reading for their digest. Now the digest is computed beside the load. The types are guessed from the first 10,000 rows,
and the reading that sends the rows also infers the types from all of them (`GuessedLoad`). If a row does not fit, or the final types differ, the transaction is rolled back and the files are read a second time. The table is the same either way.
A wrong guess thus costs what every load used to cost, and the gateway's work on the rows before it.

**`--bbox`** is in the file's own coordinates, as in GDAL and GeoPandas. A box in the table's system would need its image in the file's to skip row groups, and that image has no simple bound.
It tests the shape and not its bounding box, so the answer does not depend on what a file's statistics happen to allow.

## A client lives for a second

With the work for a row cut to a quarter, the client's CPU fell only from 28 s to 11 for Parquet, on 18 cores. **I had expected the rows to be the cost, and it was the start.** On two cores the rows took 0.8 s and the compilers 1.2 s.
On many cores it is worse, since all threads count into the same profiles until the optimising compiler has finished.

| four million rows on six shared cores, the client's user CPU in s, one run each | CSV | Parquet | 100 rows |
|---|--:|--:|--:|
| the JVM's defaults | 9.4 | 8.3 | 3.1 |
| only the quick compiler, and the serial collector | 10.6 | 5.0 | 1.5 |
| only the optimising compiler | 9.0 | 6.8 | 3.1 |
| the nodes' limits on inlining, and the serial collector | 7.6 | 5.5 | 2.7 |
| those, a larger young generation, and a dynamic archive of classes | 6.0 | 4.7 | 1.8 |
| the same with an ahead-of-time cache in its place | 5.2 | 3.9 | 1.6 |

**Slow start** did more. A load begins with one task, and allows another for each 150 ms that it has waited. On 18 cores that took the client's user CPU from 10.9 and 14.5 s to 6.1 and 6.2 for Parquet, and from 9.0 and 10.8 to 7.7 and 7.8 for CSV, at no longer a wall time.

The launcher uses the limits and the cache. It leaves the collector alone: the serial one stopped all threads for 1.2 s while Parquet's pages were alive, and a user's `JDK_JAVA_OPTIONS` may name another.
The cache is trained without a cluster, on made-up files, after the first load has ended. Recording a user's own load would have been simpler, but slows that load and prints to its output.

## The gateway

- **The merge.** Rows that arrive in no order come from the runs by turns at random. A heap then mispredicts half its branches, and the order of the merge took eight bytes a row, which each field decoded again.
  A tree of losers without branches and an order of two bytes a row took the merge from 0.83 to 0.58 s for four million rows. The workers' merges and saved joins use the same code.
  The smaller order stayed on the heap in a fault test that damages its scratch file. It now spills at the same number of rows as before, and the test is unchanged.
- **Sorting a run** gathered each coordinate twice from random places, once for the bounds of the runs. That was 0.61 s, and is 0.47.
- **Polygons** spent 0.83 s of 2.9 in JTS's test of validity. A ring that goes once round the centre of its box, always turning the same way, is valid, and that takes 0.04 s to prove (`StarShapes`).
  Their summaries and bytes are now made on spare cores. The session's own thread fell from 1.37 to 0.50 s for 297,000 parcels, partly because it no longer reads text.
- **Runs grow** by a sixth of what was sorted before, where the heap allows. Ten million sightings made about 20 runs, and a merge takes 16. This was reasoned, and not timed by itself.
- **The sketches** are made on a spare core while the rows are keyed, which were each a quarter of the session's thread.

## The late load

It is one `COPY` of CSV, and took 7 s on 400 machines. Three causes were found by reading and on one machine. **Their shares on 400 machines were not measured.**

1. The benchmark made the text on one thread while it sent it, which takes about 2 s. It now uses several, and that time still counts. It also reports the wait after the last row.
2. Every open load took an equal share of the gateway's room for sorting, also the feed's loads of 100 rows, which use none. With 16 open, a gateway of 16 GiB no longer kept the late load's runs in memory, and each of 133 merges read them from disk. Now only large loads count.
3. The session's thread cuts the lines, keys the rows and sketches them: 1.15 s for four million.

Spreading the sort over other gateways was weighed, and not built. The text still enters through one socket, relaying it costs about as much as cutting it, and each gateway would leave a segment of its own on every worker.
Parsing and merging already use all the cores of the one gateway. What it cannot shed is 300 MB in and 390 MB out. If the wait after the last row is what remains, a mirror should forward the segment to the other two.

## Written once

One connection writes each row once on each replica. The second write and "merging and publishing" belong to `--writers`, whose segments [are merged on purpose](bulk-load.md#written-once-or-twice).
Several writers on one machine were needed because one client was slow, and no longer are. Their sample is now drawn in parallel, and their merge is the cheaper one above, but they still write twice.

## What is left

The load now uses half of its six cores, and **waits for one thread in each of its phases**. These are the seconds of the 6.9 for GeoParquet, from a build that printed them (8c6b7eee, on the branch `keep/load-phases`).

| phase | s | what stands in the way | what to try |
|---|--:|---|---|
| until the first row is sent | 0.9 | The JVM, the command line and the login take 0.6. This alone rules out the floors for small files | a client that stays running, or a native one |
| sending | 2.6 | One thread keys the rows and another sorts them, at 0.15 to 0.25 µs a row each. The client needs 6.1 s of CPU in all, and waits | key the rows where they are checked, and sort two runs at once |
| sealing | 0.9 | The last run is sorted, and then all runs are read back into the heap. The [growth of runs](#the-gateway) probably lengthened the first | keep the runs on the heap as they are written, and sort the last in halves |
| replicating | 2.3 | One thread for each of the two groups chooses the order of 5 million rows before it sends a byte. The workers then read the file back and sync it | merge ranges of keys side by side |

A run of points does not store its keys, so the merge computes them again, which is a quarter of its time. At 40 million rows in 1 GiB, the runs are merged twice, and the gateway needs 1.4 µs a row.
CSV's values are parsed twice in the one reading, for the types and for the columns, which is two fifths of the client's work on rows. WKT, reprojection, nested Parquet and all other formats take the general way, as before.
