# A second geometry column

Only the column that placed the rows could skip any or use a join index. On SpatialBench, a query by drop-off decoded all 6 million points.

| option | why not |
|---|---|
| a second copy of the table, tiled by the other column | twice the load and the disk, and every delete must find both rows; not built |
| boxes for each run of rows, in stored order | one far point spoils its run, and there is no join index; not built |
| **an index of row numbers in the other column's curve order** | chosen |

`SecondaryIndex` poses as a segment of points, so runtime filters, join indexes, pre-aggregation and halos needed no second version. A row whose point lies in its
task's ranges joins as if that point had placed it. The rest, the *strays*, join as computed points.
It is built for 262,144 rows at a time when a query needs it, and lives in the cache of derived data: 5 bytes a row, and its own join indexes. Loads and files are unchanged.

CPU in ms, gateway included; SpatialBench at scale 1, 8 workers of 1 GiB on 3 shared cores. "Before" is the third run and the others the twentieth, but for q11.

| query | by drop-off, before | by drop-off | by pick-up |
|---|--:|--:|--:|
| q01, a circle | 1,253 | 21 | 3 to 11 |
| q03, near a box | 1,110 | 21 | 5 |
| q06, the zones in a box | 1,279 | 108 | 52 |
| q08, near buildings | | 187 | 75 |
| trips in each kind of zone | 8,396 | 161 | 56 |
| trips in buildings | 1,146 | 56 | 13 |
| q11, both ends in zones | 7,500 | 900 | |

A window misses the aim of three times: it asks all 8 workers, where the placing column asks one, and that grows with the cluster.
A bound in the catalog on how far the two columns lie apart would prune tiles too.

For q11 the scan is in the pick-ups' order. The first guess was that the drop-offs of a batch were badly sorted; a finer test of their order changed nothing (7,554 ms).
They are just sparse, so each meets many edges. `SecondaryRows` now finds each in the index, whose join index has the answer.
