# An attack on rims, rollups and the new geometry

**Result.** Reading the code found one leak, which is mended: [a rollup's build ran a user's expressions on hidden shapes](bugs/rollups-compute-on-hidden-shapes.md). No comparison found a wrong answer.

## Method

The tests of the engine build their plans by hand, so these trials went through SQL, on a `TestCluster` of 4 or 9 workers. A private copy of `TaskContext.takesFastPath` said yes always, or at random, so that small tables got rollups. The scripts were not kept.

| trial | compared with | amount |
|---|---|---|
| Stars and chains of up to four tables, with inner, left, semi and anti joins and 17 aggregates. Between the repeats came inserts, updates, deletes, `TRUNCATE`, pending and rolled-back writes, `geoquilt.as_of`, a role under four policies, two time zones, `system.added` and `system.removed`, and drains. | PostGIS, with each row's versions as columns | 8,400 queries. In a sample, 6 in 10 read a rollup. For 4,300 a worker was stopped every few seconds, and for 1,300 of those history lasted 2 s. |
| The same at the real thresholds, with 160,000 points and 18,000 shapes. | PostGIS | 379 queries, 8 times each. A quarter read a rollup. |
| Six forms on one worker with 4.5 million points, under deletes, updates, a policy and old versions. | the same query with a volatile condition, which no rollup serves | 174 queries, of which 95 read a rollup |
| Two writers insert, delete and move shapes, while three readers hold snapshots and workers stop and drain. History lasts 2 s. | the boxes that the reader's own snapshot gives | 3,097 joins, 692 writes, 8 drains and about 20 stops |
| A forced recovery gives up 16 commits while the workers run on, and other writes follow. Then one worker's new calls to four others fail. | a join of the boxes' numbers | 96 joins |
| Divisions by zero in filtered rows, `CUBE`, ordered and distinct aggregates, `random()`, columns that are added, rolled back and dropped, savepoints, and policies on `current_user`. | PostGIS | 102 queries by hand, of which 60 read a rollup |
| Nearest searches with equalities, and planar distance joins, under the first trial's changes. | PostGIS | 778 queries |
| Distances on the globe at the poles and the date line, from 10 m to 1,700 km, with a limit that is some pair's own distance. | `ST_Distance` of decoded copies | 1.1 million matches |
| Relations and unions of valid shapes on a small grid. | PostGIS | 18,000 rows |
| Invalid polygons, and unions with holes whose edges nearly coincide. | release 0.4 | 132,000 rows |
| 29 expressions of dates and hours in 13 zones, around skipped days and changes at midnight. | PostgreSQL | 1.6 million values |
| `EXPLAIN ANALYZE` under a policy on each table of a chain. | | It showed no count. |

## False alarms

- Sums of areas differed in the fourth decimal where the true value ended in 5. The comparison now rounds away from such ties.
- `ST_DWithin` of geographies can be false at the value that `ST_Distance` gave, since that is rounded to 10 nm. The trial then added 10 nm for that function, and nothing for `ST_Distance(...) <= d`.
- PostGIS gave three wrong pairs of matrices for multilines that cross themselves. Two were worked out by hand, and Geoquilt was right. Later rounds had only simple lines.
- A rim seemed able to miss a tombstone that a neighbour had purged. But `LayerMap.mayBeginAt` then makes the neighbour send an earlier layer, which `RimFetch` refuses.
- Merged layers of a rim reuse a part's id. But all that is derived from a segment goes by its identity.

## Not tried

A paused neighbour during a fetch, and workers as separate processes. Join indexes were carried across merges only as the trials above happened to cause that.
