# Where the time of a bulk load goes

**Problem.** Loading a worker's share of Atlas and answering once took 222 s of CPU, where DuckDB takes 16. The aim was four times the speed of cab2c210. **It has not been reached.** [Later work](parallel-copy.md) narrowed the gaps that this entry ends with.

## The profile

`geoquilt load` read the four CSV files at scale 0.0025 (841 MB) into three fresh workers, under async-profiler. These are seconds of CPU at d9f37060.

| where | in all | of which |
|---|--:|---|
| the client | 119 | For the sightings, one thread inferred types for 49 s and checked rows for 30 s. Much of that was regular expressions |
| the gateway and coordinator | 80 | Parsing took 17 s, of which 9 went on the quotes that the client put around every field. Merging the runs for three replicas took 12, and the compiler 16 |
| the three workers | 110 | **Storing the segments took under 3 s.** Since their start, the compiler took 53, warm-up queries 24, and join indexes that are built ahead 15 |

We had expected the three replicas to be the cost. They are about 15 s of 309.

## What changed

- The client processes batches of rows on all cores, and takes the results in order, so that errors and rejects keep theirs (`ParallelRowReader`). GeoJSON and FlatGeobuf stay on one thread.
- It recognises plain integers and ISO dates without patterns, and quotes only the fields that need it.
- `COPY` searches eight bytes at a time, and reads hexadecimal points as two columns of doubles.

These are the 10 million sightings alone, from one run each. All processes shared four cores with test runs, so **the wall times are not comparable**, and the CPU times are rough. The last two runs were profiled.

| seconds | cab2c210 | d9f37060 | after |
|---|--:|--:|--:|
| the client's CPU | 58 | 89 | 53 |
| of that, on the thread that reads the file | not profiled | 81 | 18 |
| the gateway's and coordinator's CPU | 61 | 64 | 45 |
| wall | 88 | 101 | 36 |

The changes were not timed apart. In the profiles, the inference of types from values fell from 37 s to 4.

A test of the points' fast path failed on a negative zero, which a geometry shows as zero and a column of doubles does not. Such a point now takes the usual way.

## The limit, and what is left

By calculation, a point needs about 0.1 µs to be parsed, 0.1 to be keyed and sorted, and 0.05 for each replica, so the sightings need about 4 s of CPU. The client and the gateway take 98. The largest gaps are these:

1. A new table's file is parsed three times: to infer its types, to check its rows, and at the gateway. Binary `COPY` would save most of the last.
2. One thread reads the file, and one parses a connection's `COPY` (11 s). These bound the wall time however many cores there are.
3. The gateway merges the same runs once for each replica (10 s). Replicas with equal ranges could share one merge.
4. A fresh cluster compiles and warms up on the cores that the load needs.
