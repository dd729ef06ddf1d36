# Vector tiles, H3 and functions in SQL

## Tiles

`ST_AsMVT` is a function of what `array_agg` collects, so it needs no accumulator of its own, and takes `ORDER BY`, `FILTER` and groups. The console had its own clipper and encoder, and now shares these.
It still projects at the gateway, because it shows the poles, collections and shapes below one unit, which `ST_Transform` and `ST_AsMVTGeom` refuse or drop.

Polygons are first cut ring by ring, so that the costly steps see only what shows of a giant. That leaves doubled edges, and so does snapping. `ST_MakeValid` counts a doubled edge once, which would fill a bay,
so the repair keeps the faces inside an odd number of rings. On 300 random self-crossing rings the area differs from PostGIS's by less than one unit along the outline.

`bench/tiles`, median milliseconds of 40 random tiles, by turns, on four cores of a loaded machine. Geoquilt had three workers; its very first tile took 2.9 s. PostGIS's third run was stopped.

| zoom, bytes | Geoquilt, query | through a function | PostGIS 3.3, query | through a function |
|---|---|---|---|---|
| 12, 68 kB | 112, 74, 57 | 95, 77, 61 | 7,027, 6,020 | 148, 121 |
| 14, 6 kB | 35, 24, 18 | 35, 28, 21 | 22, 21 | 12, 13 |
| 16, 0.6 kB | 20, 16, 14 | 23, 21, 19 | 23, 22 | 3, 3 |

We did not find out why PostGIS is so slow on the plain query at zoom 12; its last column is the fair one. It wins on small tiles.

## H3

`h3index` is a type held in a long. As `text` or `bigint`, either grouping would be slow or cells would not print as other tools print them. Binning a million points took 0.3 to 0.7 s.
Native calls cannot be cancelled, so their size is limited. Our first limit for a disk's radius was 300: around a pentagon that took 9 s, so it is 100. Filling a polygon with 3.8 million cells takes 5 s.
h3-pg itself was not at hand; the expected values are h3-py's.

## Functions in SQL

**A function is a relation that is named by its signature.** Owners, grants, dependencies, conflicts, history and backups then work as they do for sequences, with one more case in each switch.

**There are two ways to inline.** Rewriting tokens knows no types, so it cannot choose among overloads, and it would turn a join's condition into a subquery. Substituting typed expressions cannot bring in tables.
So a body of one expression is substituted when it is typed, and any other becomes a subquery before it is analysed.

Looking for such calls in every statement would parse it twice, and would make `SELECT version()` ask the catalog. So a statement is rewritten only after it has failed to plan. A tile through a function pays 3 to 5 ms for that.

At first every argument that read a column was bound in a lateral row, so that the body could not capture its names. The decorrelator refused that for a nearest-neighbour body.
A column whose table's name does not occur in the body is now written straight into it.

A view reads as its owner, and a function as its caller. A query inlined into a view would read as the view's owner, whoever replaced it later, so that is refused.
