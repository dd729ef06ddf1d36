# Rasters

**Problem.** Land cover and burn severity come as rasters, and as points each replica took 47 times the room. A tile has to be placed and joined like a polygon,
without a second kind of join, and without any change to how existing data is stored.

## How a tile is placed

| option | verdict |
|---|---|
| A raster is a polygon that carries its pixels | Not built. Joins copy a shape's whole blob, rims and halos would carry pixels, and each of about 40 places that handle a `Geometry` could drop them silently |
| A hidden generated column in the catalog | Not built. `*`, `COPY`, dumps, backups, `pg_attribute` and `ALTER` would each have to hide it |
| The tiled column gives the outline, and a hidden one the pixels | Not built. Whatever copies or compares all columns would get outlines unless it knew better |
| **The raster is an ordinary column, and its outline is the hidden one** | Chosen. Whatever does not know of rasters still reads and writes them correctly |

A segment stores the outline in the fields where it stores any tiled geometry, and the raster as a blob. No grammar changed. `Scan.HULL` names the outline, as `Scan.ROW_ID` does the row's id.
`ST_Intersects(rast, geom)` is built as a call on `raster_hull(rast)`, and the first rule, `StoredHulls`, replaces that by the stored column. From then on the table is one of polygons,
so join indexes, rollups, remote probes, pruning, policies and `system.added` needed no change. Behind a `LIMIT`, a union or a security barrier the outline is computed, which is slower and as right.

**A mistake.** `Column.tiledAmong` had two meanings, "what places the rows" and "what a file calls its geometry". A search of the server for its uses left out the client. `geoquilt load` then stored NULL for a raster
column, and a GeoParquet export named it as the primary geometry. A round trip by hand found that before the first landing. `Column.drawnAmong` now has the second meaning.

## Where the time went

- **Pixels are read in place.** A function gets a view of the tile in the buffer pool's pages. `ST_Value` copies one pixel, and statistics copy 4,096 at a time into the first-level cache.
- **A clip is not built to be summed.** `ST_Clip` gives a lazy vector, whose runs of pixels the statistics read from the source. It is built if it gets a new value for no data, and for `ST_ValueCount` of floats or of a band without one.
- **The shape is cut by SQL's own `ST_Intersection`**, so [crossings](crossings.md) and giants' fragments serve it. A zone of 128,000 vertices over 132 million pixels took 0.7 s when warm, on six workers.
- **The aggregate** sees seven numbers of each tile, and adds them as exact decimals, so no move of a tile changes a result.

| change | before | after |
|---|--:|--:|
| Loops over whole ints, outside the packages that are [woven](checkpoints.md), where nothing is vectorised | 0.9 ns a pixel, in a query | 0.24 in the loop alone, about 0.5 in a query |
| Runs are gathered into pieces. The vectorised loop took this long on runs of 200 | 3.5 ns a pixel | it sees no short runs |
| 16 bytes of pixels weigh as much as a point | one task, since 1,600 rows were too light to divide | a task for each core |

**Wrong guesses.** The first benchmark answered values at points from a rollup, in 17 ms, so each run now has another constant. Its zones also had a vertex on a tile's edge, which sent every pair to OverlayNG, at a third of the profile.
Zones that follow the tiles' edges really do pay that.

## Figures

These are seconds for three runs by turns, from `bench/rasters`. One worker with two threads, its gateway, and PostGIS 3.3.2 were pinned to the same two cores of an AMD EPYC, whose other cores were very busy.
PostGIS had its tiles uncompressed and in memory, an index on each table, and one parallel worker. Its aggregate cannot run in parallel. The answers were compared.

| | a million bytes | PostGIS | 1.008 billion bytes | PostGIS | 29 million floats | PostGIS |
|---|--:|--:|--:|--:|--:|--:|
| values at points | 0.024 to 0.031 | 0.30 to 0.41 | 0.35 to 0.60 | 10.2 to 11.4 | 0.066 to 0.085 | 0.78 to 0.97 |
| zonal statistics | 0.026 to 0.047 | 0.21 to 0.25 | 0.41 to 0.85 | 32 to 38 | 0.09 to 0.16 | 2.1 to 2.6 |
| classes in zones | 0.060 to 0.066 | 0.18 to 0.22 | 1.1 to 1.5 | 23 to 24 | 0.35 to 0.45 | 1.4 |
| the whole raster | 0.011 to 0.014 | 0.11 to 0.15 | 0.23 to 0.39 | 23 to 25 | 0.05 to 0.09 | 0.61 to 0.74 |

The billion loaded in 17 s, against PostGIS's 13, and takes 986 MB with its points. Pixels are not compressed.
**A first run on a cold worker misses the aim for a million pixels:** it took 0.7 s for the points and 1.0 s for the zones. The rehearsal has no rasters.

**The limit.** One core summed longs from memory at 0.05 to 0.10 ns a byte, so two would read the billion in 0.03 to 0.05 s. The whole raster takes about eight times that: 52% of its profile is the two loops over pixels, and 30% the two copies.
C2 does not widen bytes in vectors, so each int is unpacked four times. In zones, the scan lines are 14%. The histogram takes 3 ns a pixel, since it also notes where each value comes first.
A point costs 0.5 to 1 µs of CPU, of which the cache misses in the header and the pixel are about a third.

## Differences

PostGIS's source at 3.3.2 was read for its behaviour, and `RastersAgainstPostgisTest` compares clipped tiles byte for byte. These oddities are kept:

- A tile that lies wholly within the shape is returned as it is, with all its bands, whichever were asked for, unless a value for no data is given.
- Outside the shape, a band without such a value gets its type's least, which the statistics then count.
- A skewed tile is cropped to a frame that may lose a pixel whose centre is inside.
- A raster and a geometry do not intersect if either is NULL, which is false and not NULL.

These answers differ:

- PostGIS crashes if `ST_Clip` is given any bands but the first ones in order. It mostly never ends if the skew is positive in X and negative in Y. It fails on bilinear values without a value for no data,
  and on most uncropped clips by a shape that misses the tile. Geoquilt answers all of these.
- A line that leaves a tile ends on a pixel's very edge, and GEOS 3.11 and JTS differ in that crossing's last bit for 7% of the random lines. That changed pixels for 2 lines of about 690. The test leaves those 7% out.
  A polygon's slanted edge through a pixel's centre could do the same, and was not seen to.
- Tiles that are both skewed and mirrored, or whose pixels are under 1.2 × 10⁻⁷ units, are mostly not clipped (0A000). Their corners must be finite.
- `ST_SummaryStatsAgg` takes its band from each row, where PostGIS takes the first row's. Its least and greatest skip a tile's NaN, whatever the order. Sums of floats are added row by row, and so may differ after cancellation.
- There are no notices for a missing band or a point outside. A join fails on mixed SRIDs as for geometries, and a stored empty clip has SRID 0.
- The form of `ST_ValueCount` that returns one count needs its value, and any band and truth value before it, as literals. `(stats).*` needs the function's call in the same statement, and not in a view.

## What is left

- `AddRasterConstraints` adds nothing, and says so in a warning. Real checks would copy the table after each load, and need `ST_SameAlignment` and PostGIS's private functions. For that reason a dump of a PostGIS table that has them should not be expected to restore.
  Without `raster_columns`, GDAL and QGIS are not expected to find rasters. Neither was tried.
- A remote probe or a broadcast carries whole tiles. With tiles of 9 MB, computed points took 4.5 s where stored ones took 0.2.
- The console draws no outlines of tiles.
