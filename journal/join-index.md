# A join index for each pair of segments

**Problem.** With the first kernel (`PointTree`: walk sorted points down with a shape's edges),
`land_use` took 1.1 s of CPU for 10 million sightings, and three quarters of a profile was finding
which parcel each point is in. The answer is the same for every query, whatever its filters.

**Options.**

- *Tune the kernel.* A parcel has 8 edges and 40 points, so no run is ever wholly inside one and each
  point needs its own test. A branch-free floating-point filter went in, but the work stays.
- *Remember the pairs* (`JoinIndex`). Segments are immutable, so the contacts between two of them hold
  for ever and on every snapshot. Filters, deletes and all other columns are applied afterwards, so it
  is no cache of results.

Worker CPU in ms, Atlas at 0.0025 on one worker, median of 7 to 20 runs with changing parameters. The
machine was overloaded throughout (load average 50 to 150 on 32 cores), so trust the ratios only;
`docs/benchmarks.md` has figures from a quiet one.

| query | kernel (52d9369) | + index for points (0e7a173) | + for shapes (6aa3ba0) | + lists filtered first |
|---|---|---|---|---|
| land_use | 1139 | 127 | 105 | 97 |
| waterside | 190 | 34 | 38 | 27 |
| unprotected | 208 | 76 | 29 | |
| burned_reserves | 170 | 86 | 52 | 33 |
| reburns | 130 | 117 | 16 | |
| exposed_parcels | 127 | 101 | 61 | 89 |
| recolonisation | 78 | 54 | 31 | 26 |
| viewport | 27 | 26 | 14 | 13 |

`exposed_parcels` did not get worse in the last column by its best runs (29 and 30 ms); its medians
are that noisy.

**Shape.** For each block of 4,096 points, the distinct *sets* of shapes are listed once, and each point
has one byte (two if there are over 256 sets, none if there is one) that names its set. Shapes against
shapes use the same structure, for probes whose box is wholly held.

**When to build.** Building a block costs an unfiltered join of it, which a query for one rare species
should not pay. So each block keeps an account of the rows tested directly, and is built when that
reaches half its size. A first query that wants most of a block builds it at once, and pays for it.
A restart loses an index, and a compaction [builds it again](small-loads.md#a-merged-segment-inherits-its-indexes). All share a fifth of the heap; what does not fit there goes to
[a temporary file](buffer-pool.md#the-cause), and only beyond eight heaps of that is the rest tested directly.

**Wrong guesses.**

- That a bounded Guava cache of blocks would do. Its lookups were 23% of `burned_reserves`. Blocks are
  now a plain array, and whole indexes are evicted.
- That partner columns should be dictionaries over the distinct partner rows. Finding those rows cost
  more than reading the stored column once for each pair, whose own dictionary never changes.
