# Exports are sorted and encoded in small ranges

**Problem.** `COPY TO` of a join's 10 million rows took 17 s, and `query --files` 12 s, where DuckDB takes 2.9 and 1.8. The files also [followed hidden places](order-of-shards.md).
In profiles of release 0.4, one thread of the gateway decoded and printed for 1.3 µs a row. On the workers, each of six sorts spilled, which turned coordinates into objects and back, and garbage collection took 11%. The client took 7 µs a row.

## Decisions

**A sort has many small ranges,** of about 65,000 rows or 8 MB, and at most 256 unless there are more workers. A range is sorted in memory, and its task prints it as whole CopyData messages (`CopyEncoder`). Two ranges for each worker run ahead, and the gateway only passes their bytes on.
A lost range is an ordinary task that runs again, so nothing new was needed for faults.

| option | verdict |
|---|---|
| Each task sorts and prints its own rows, and the gateway merges them | Not built. It saves a hop, but the gateway compares every row among 400 streams, and a task that fails in mid-stream must resume at a key. |
| Print before the shuffle, and sort the lines | Not built. Lines are three times as long as columns, and blocks of columns would need the other way too. |
| Ranges of 131,000, 65,000 or 33,000 rows | With 4.1 million rows, `COPY TO` took 1.44 to 1.99, 1.36 to 1.41, and 1.24 to 1.25 s. Smaller ranges spare the gateway its scratch files, and cost the workers calls: 4.2 to 5.0, 5.1 and 5.6 s of CPU. The middle was chosen. |

**Columns that only pass through have no objects.** Texts and shapes travel as one array of bytes (`PackedObjects`), points as coordinates and numerics as longs. A value of over 16 KiB stays an object, since many rows may share it.

**`query` reads one stream of column blocks, and cuts it into files by count.** That meets the first three [demands](order-of-shards.md) with no bounds to choose, and divides sorted and grouped results too.
That page had rejected one stream because all rows pass one gateway. But they all reach one client anyway, and a gateway passes a block on for about 0.12 µs a row. The price is a temporary file, since the count is known only at the end.

**Parquet is written by column,** a page for each block, on the library's Thrift structures. Its writer takes a row at a time. The files have statistics and checksums, but no longer page indexes. DuckDB, pyarrow and parquet-java read them.

**A shard of an ordered result is a range of the first table's ids** (`OrderRuns`), for clients on several machines. Every shard then scans all ids, but joins only its own rows. The bounds come from counts of ids in fixed buckets, and so not from the layout.

**A very large result is computed in runs** of the same kind, which grow eightfold. Forced on 4.1 million rows, the first row came after 0.2 s instead of 1.0, and the last after 3.7 to 4.1 s instead of 2.8. So only results of over 16 million estimated rows are cut.

## Measured

Six workers with one thread and 1 GiB each ran on 16 cores of a machine whose load was 60 to 230. So the CPU of all processes says more than the time, and it still includes much compiling.
The join has 4.1 million rows, and the builds took three turns each. Each other case ran once. `COPY TO` gave the same bytes in both builds.

| | release 0.4, s | now | release 0.4, s of CPU | now |
|---|--:|--:|--:|--:|
| `COPY TO` of the join | 7.8, 7.4, 7.9 | 1.9, 2.5, 2.0 | 25, 21, 21 | 8.3, 13, 14 |
| of a million polygons | 6.6 | 3.0 | 18 | 9.5 |
| of 500,000 rows of 32 columns | 8.3 | 3.0 | 15 | 9.8 |
| of 100 rows | 0.12 | 0.10 | 0.16 | 0.16 |
| `query --files 6` of the join | 11.4, 10.7, 13.0 | 3.8, 4.5, 3.3 | 36, 37, 39 | 9.9, 16, 14 |
| of the polygons | 8.8 | 4.7 | 29 | 13 |
| of the wide rows | 10.4 | 5.0 | 35 | 14 |
| of 100 rows | 4.0 | 1.3 | 6.8 | 3.3 |
| `SELECT` of the join, by psql | 5.5 | 5.2 | 8.6 | 10 |
| by JDBC | 5.6 | 5.3 | 10 | 9.2 |
| by psycopg without its C module | 66 | 52 | 76 | 61 |
| by ADBC, which uses a binary `COPY` | 6.6 | 3.1 | 16 | 12 |

So the join's exports are three to four times as fast here, where six and seven were the aims. A plain `SELECT` gained nothing that shows: psql and JDBC spend as much CPU as the gateway, and take turns with it.

While a worker was killed or paused eight times, 119 copies, saves and exports of a million rows ran four at a time. Each had the bytes of the calm run, and none failed.

## Each stage's CPU for a row

These are microseconds, from profiles of warm runs with 4.1 million rows. The limits are estimates from the bytes that must move: 35 a row as columns, and 110 as text.

| stage | now | limit |
|---|--:|--:|
| joining, writing the rows, and writing them again by ranges | 0.29 | 0.08 |
| pulling and sorting a range | 0.21 | 0.05 |
| printing text | 0.21 | 0.05 |
| encoding and sending it | 0.24 | 0.06 |
| the gateway, for text or for columns | 0.34 or 0.12 | 0.08 or 0.03 |
| psql | 0.10 | |
| `query --files`, with its start and its compiler | 1.2 | 0.15 |

## Wrong guesses

- That the client would be quick once it wrote columns. It took 9 to 11 s of CPU, of which 42% went to the compiler, and six threads fought over the counters of profiled code.
  Writing the first file while the rows arrive, with smaller hot methods, brought that to 6.3 s. One thread for C2 and the serial collector brought it to 4.6. C1 alone gave 3.9, but would slow long exports.
- That the estimator would know a large result. It takes a join to be as large as its larger side.

## What stands in the way

- **A join that multiplies its rows does not start at once.** A join by distance with 6 billion pairs wrote 22 GB of shuffle files in 20 s, and sent no row. Runs would have to be sized by the rows that the last one gave, and the plan must start from the first table.
- A run's shuffle files stay until the query ends, or for five minutes.
- The rows are written twice, since the bounds come from a sample. Bounds from the ids would save about a tenth.
- Text is copied about eight times between the printer and the socket, and what exceeds 4 MiB of a range passes the gateway's disk.
- A plain `SELECT`, and a `COPY` of a table without shapes, are still printed by the gateway. It must see each row to resume a failed task.
