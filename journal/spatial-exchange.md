# Computed shapes are pulled, by pages

Release 0.1 broadcast any side of a spatial join that was not a stored column. `buffered_reserves` sent 2.9 GB to each of 400 workers, and failed.

## Pull or push

The design was to push each shape to the tiles that it reaches. That needs coordinates on the tiling, so not another system, a barrier, and a receiver that
still has the tile when the join runs. Pulling needs none of those: a task keeps what it computed in curve order, and the probes fetch the pages that they touch.
A buffer lies beside its source, so most pages are read where they were made, without the planner knowing any function's reach. Pushing was not built.

A page is asked for by the keys of its rows, so it is the same when a lost file is made again by two replicas.

## What the first version lacked

36 spellings were run on 4 workers at scale 0.00025, and on 16 at 0.001. The figures are MiB at the busiest node, with the usual limits.

| case | workers | before | after | the change |
|---|--:|--:|--:|---|
| burns with no snapped sighting: memory | 4, then 16 | 101 | 2.0 | the anti join is reversed, so the points stream and are not sorted into pages |
| points moved 0.3 degrees, with parcels: bytes | 16 | 15.3 | 5.7 | two numbers to one worker, in place of a geometry and a search by boxes |
| the best parcel of each group, with sightings: bytes | 16 | 53.5 | 4.3 to 6.7 | rows at the gateway are dealt out, and not broadcast |
| a union for each year, with sightings: bytes | 16 | 27.2 | 4.5 | the same, as fragments |
| the 10,000 dearest parcels: bytes | 16 | 34.9 | 10.2 to 11.4 | the same |
| a generated grid of 180,000 cells | 4 and 16 | out of memory | answered | the same; the gateway still holds the grid |
| translated reserves with parcels: bytes | 4, then 16 | 2.7 | 2.0, then 2.3 | giants go as fragments to shapes, and not only to points |

The three rows about the gateway also include the broadcast tree and the new shuffle, which arrived in between.
Putting hashed rows back in curve order cost bytes at this size: 10.7 became 17.5 for grouped grid cells that probe parcels, again with the new shuffle. It is kept
because otherwise every batch asks every worker, and every task pulls all of a computed side.

A computed row has no id, so the pieces of a giant are known by a SHA-256 of its shape, with its distance. Equal giants in two rows have equal pieces, and both keep their pair.

## Wrong guesses

- Distances to pieces worked, and then silently fetched whole giants (2.3 became 9 MiB) when the distance filter was rewritten for whole shapes. Answers stayed right,
  so only counters showed it. `ComputedGiantsTest` now counts.
- Pages hardly move, but at small scales "hardly" is a third or more of a worker's shapes: a file has 64 pages, many touch a border, and each neighbour reads the list of all.
  Smaller pages would lengthen that list. Trimming a page to the asker's window would help, and is not built.
- Half of the time of `ST_Buffer` was our own check of its result. A filter on edges now comes first.
