# Large groups

**Problem.** In release 0.1 a hull, a percentile, a union, a window's partition and DBSCAN each brought all the rows of a group to one node.
Six Fieldwork questions failed for memory on 10 or 400 machines. The package `optimizer.holistic` has what is done now.

**Plans, not operators.** Unions, DBSCAN and percentiles are rewritten into ordinary groupings, windows and joins over a few internal functions.
So they spill, are exchanged and outlive a worker with no code of their own. Their grids follow from the shapes, never from the tiling, so no
answer depends on a replica or on a moved tile. The price: a plan is a tree, so the input is read two or three times, and DBSCAN clusters each cell twice.
Clustering in the tiles, with a halo pulled from neighbours, would move fewer points; it was not built.

Windows needed the gateway: it hashes first, and cuts by ranges only if a worker would have half as much again as its share. Each range then sums up its first and last
partition, and the gateway adds those up. A hot partition is thus written three times, so that the usual even one is written once.

## Figures

Workers with one thread and 512 MiB, 2.5 million sightings each, all on three cores of a busy machine; one warm run. The 16 have four times the map.

| question | busiest worker's CPU, ms, on 4 and 16 | peak MiB on 4 and 16 |
|---|--:|--:|
| median_flock | 345, 528 | 0.4, 0.7 |
| median_latitude | 389, 517 | 1.8, 1.9 |
| range_by_species | 463, 770 | 5, 11 |
| latest_by_species | 42, 54 | 2, 8 |
| gaps_between_visits | 769, 1,105 | 130, 136 |
| running_total | 673, 1,282 | 115, 131 |
| distinct_places | 891, 1,002 | 80, 99 |
| dissolve_by_year | 478, 647 | 26, 58 |
| dbscan | 91, 284 | 80, 43 |
| one window over a few species | 287, 515 | 46, 52 |

Several exceed 1.5 times. The states of hulls and top Ns are still few enough for the gateway, and DBSCAN's rows are on 4 workers but not on 16; the union's peak is
in the stage that reads the burns. With the limits lowered, on 8 and 32 workers, `dbscan` and `latest_in_each_parcel` grow by 1.8 to 3.5 times. That is open.
Five of these questions gave the same answers after a worker was killed three seconds into the first.

## What failed, and wrong guesses

- A union's states are few rows and few bytes, so the gateway took them all and united them by itself: 2.2 s of its CPU, against 0.07 s at the busiest worker.
  It now takes only a hundredth of the usual bytes of such states.
- Two grids, the second 16 times as coarse, and JTS's cascaded union, which overlays every polygon at every level: dissolving 600,000 parcels took 78 s of CPU,
  7.9 s on one worker. Grids that grow fourfold, and overlaying only polygons whose boxes meet, take 28 s and 2.2 s.
- DBSCAN of 5,000 burns took 45 s, measuring every near pair edge by edge. With indexed distances, and only for pairs that can change something, it takes 1.3 s.
- A border point joined the cluster that was grown first, which no cell can know. It now joins its earliest core neighbour, as in PostGIS.
- A sort flattens the texts that a join repeats, and a spill wrote each. Writing them once took `gaps_between_visits` from 128 to 99 MiB spilled.
- The random test's points lay on two workers, so no partitioned window was cut into ranges. It now asserts that each way is taken.

## What still grew in release 0.3

- A result that is itself one large value: `array_agg`, `string_agg`, `ST_MakeLine`, a collection or union that is read whole.
- A union's last step has the parts that lie along the coarsest grid's lines, and all that meet the box of a shape that crosses them. One giant can cover everything.
- DBSCAN numbers its clusters on one node, from a row for each cluster in each cell. Lines and polygons are clustered on one node, as is a table with one of them.
- Ranges never part peers if a call depends on them, so `rank() OVER (ORDER BY year)` has a year on one worker. A whole partition stays on one worker, and spills there,
  for `RANGE` or `GROUPS` with an offset, an offset that varies or exceeds 1,024 rows, an unbounded frame that leaves out its own row,
  and an unbounded frame of any aggregate but `count`, `sum`, `avg`, `min`, `max`, `bool_and` and `bool_or`.
- A percentile of text or `numeric` keeps all distinct values of its group on one node.
- The choice rests on guesses: that an `integer` or a date repeats unless its statistics say otherwise, that a stored `bigint` key makes many small groups, and that a selective filter leaves few values.
  Where one is wrong, a group's state is on one node, and may fail with 53200.
- A group that is keyed by a user's id, a searched shape or a grid cell is exchanged as one state from each task that has it, even if there is only one.
