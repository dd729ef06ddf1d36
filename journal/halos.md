# Halos, and neighbours by runs

**Problem.** On 400 machines `metres_from_reserves` and `nearest_in_metres` failed for memory, and `metres_from_rivers` exchanged 20 GB.
A join by distance had two moves ([distance-joins.md](distance-joins.md)): broadcast one side, or send each probe to the workers that
it reaches. With giants both send a whole river to everyone. Each pair was then decided by itself, on geography from two decoded shapes.

## Who moves

| option | why not, or why |
|---|---|
| the points send remote probes | only those on a rim go, but they are the many, and they go again for every batch |
| store a halo with each tile | it fixes one distance at load time |
| **each task pulls the other side's rows from its rim** | one request to each neighbour; a giant comes as the fragments there; a failed pull is retried like any task |

Only the last was built. Few shapes among many points (`near_fires`) still go to the points, and so does any batch for whose halo
there is no room: a halo may have a third of the query's memory.

On the globe an edge is an arc, and a fragment is cut on the plane. One long edge would widen every halo by its bulge, so such edges
are found first and sent with the plan (`LongEdgeBroadcast`).

Points are decided a run at a time, by the triangle inequality (`DistanceRing`). That also serves broadcast sides and remote probes, in
place of a test of each point. Between points, equalities and one range of the join's condition make a sorted band, and each probe takes
whichever is smaller, its band or its surroundings.

## Nearest neighbours

A run of probes within r of a centre searches once, nearest first, for all within d + 2r, and its quarters only narrow that list. This
replaces the tripled radius and its pilot rows, which had 17 microseconds a trip in SpatialBench's q12. The radius remains for giants that
probe, for crowds of over 65,536 ties, and when a halo does not fit.

The old objection to a nearest-first search was that it cannot see the join's condition. It need not: rank the m nearest exactly, apply the
condition, and if fewer than k pass, try again with 4m. Ties are broken by row id, so every replica gives the same rows and they can be shuffled.

Wrong guesses, from profiles:
- The first version read the boxes of all 32 rows of a run to find the one in 80 that passed the filter, and was slower than the radius
  (5,700 ms against 4,000). Blocks of 512 rows now keep a tree of their live rows (1,600).
- It indexed every shape that a run too wide to serve came across: 1,800 ms for `nearest_parcel`, against 1,200 before. Boxes now bound small shapes (710).
- It measured each neighbour twice, to rank it and for the query. The column now keeps what was measured.

## `ORDER BY geom <-> point LIMIT k`

As a nearest join of one row it would run at the gateway, and from afar or beside a crowd pull millions of rows there. A search in every
task asks 400 workers. It is instead the plain query within a radius that grows sixfold until k rows are found, and without one in the
end. Each attempt is pruned like any window, and at worst the attempts add a fraction to the one scan. The same serves a subquery's shape and the closest pairs.

## Figures

CPU of the workers in ms. Scale 0.0025, six one-thread workers on three cores of a busy
machine, one run each after two or three others. The answers are the same wherever 0.1 ended.

| question | 0.1, first run | 0.1 | now, first run | now |
|---|--:|--:|--:|--:|
| `metres_from_reserves` | 5,880 | 5,027 | 2,769 | 786 |
| `metres_from_rivers` | 2,538 | 2,521 | 464 | 324 |
| `nearest_in_metres` | 1,511 | 1,010 | 569 | 262 |
| `nearest_to_a_point` | 2,435 | 2,334 | 11 | 5 |
| `circle_in_metres` | 15,147 | 14,983 | 8 | 5 |
| `encounters` | 722 | 534 | 255 | 111 |
| `far_from_any_burn` | 731 | 543 | 313 | 169 |
| `nearest_parcel` | 1,836 | 1,218 | 951 | 595 |
| points near points of the same species and day | over 91,900 | over 91,900 | 2,131 | 1,834 |
| the 3 nearest other points | 3,682 | 4,031 | 1,762 | 1,547 |
| the 5 nearest reserves of the sightings of three species | over 108,232 | over 108,232 | 4,303 | 4,248 |
| the nearest river of 15,000 parcels | 11,905 | 11,604 | 1,922 | 1,863 |
| parcels within 300 m of a river or the coast | 2,560 | 2,369 | 2,739 | 2,097 |
| reserves within 1 km of each other | 1,299 | 1,272 | 430 | 365 |
| the 2 nearest centroids of parcels | 1,705 | 1,608 | 2,529 | 1,492 |
| ranges of `ST_X` and `ST_Y` | 298 | 196 | 4 | 2 |

Caching the arcs of giants' local fragments then took the first three to 732, 252 and 165. SpatialBench's q12 takes 11 s of CPU for 6 million trips, its grouping included, and 13.6 s by the drop-offs.

## The law

The kB through the busiest node, and its peak memory in kB, with 330,000 sightings a worker. Plans and tasks alone take about 10, 25 and 45 kB at the gateway.

| question | 6 workers | 12 | 24 |
|---|--:|--:|--:|
| `metres_from_reserves` | 20; 2 | 45; 161 | 100; 187 |
| `metres_from_rivers` | 20; 16 | 60; 118 | 76; 57 |
| `nearest_in_metres` | 63; 256 | 107; 247 | 264; 1,200 |
| `nearest_to_a_point` | 2; 1 | 2; 1 | 2; 1 |
| `encounters` | 9; 531 | 21; 544 | 34; 603 |
| `far_from_any_burn` | 11; 0 | 2,252; 7,729 | 190; 1,302 |
| the 3 nearest burns of each burn | 363; 4,084 | 12,770; 33,489 | 1,552; 10,062 |
| reserves within 1 km of each other | 1,001; 3,003 | 2,034; 9,380 | 4,009; 17,420 |

0.1 exchanged 17 MB for each of the first two, on 6 workers at scale 0.0025. But these figures do not show the law: among 6 workers each holds half the map and pulls next
to nothing, and the peak at 12 is probably a cluster of burns on a rim. The last row does grow, with the giants that probe. Fetching by a radius that
doubles, where it tripled, and in finer cells, brought the burns' row at 24 down from 4,831 kB.

**Left alone.** A giant that needs one match (`EXISTS`) still goes whole to its workers, in waves. Distances between two shapes on the
globe cost about 70 microseconds a pair with a river, little less than before. A crowd of probes on one coordinate is ranked once only if
the tie-breaks do not read the probe.
