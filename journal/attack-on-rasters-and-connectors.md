# An independent test of rasters and connectors

The tester had written none of this code. It read the code behind each promise, and ran about 600 statements on both Geoquilt and PostGIS 3.3. The cluster had six workers, and 0.4.0 had made its directory.
[Changed tests](changed-tests.md) has its verdicts on the scaling law, on `try-statements`, and on the lines that the comparison of rasters leaves out.

## Found and mended

| bug | found by |
|---|---|
| [One comment on a function made a whole backup useless](bugs/function-comment-stops-a-restore.md) | restoring into an emptied cluster |
| [A call with named or omitted arguments ran another overload](bugs/named-argument-calls-another-overload.md) | reading |
| [Simplifying put a line of one point in the place of the next line](bugs/line-of-one-point-replaces-the-next.md), and two functions kept such a line | giving functions that line as a part among others |
| `AddRasterConstraints` added nothing without saying so, beyond its answer. It now warns | the manual |

The first had been reported as mended, with a test that passed before and after. None of the three is in the code of rasters.

## Found and left

- **A function of 0.4.0 whose name is now built in can no longer be called,** such as a user's `st_width(geometry)`, `st_value` or `st_clip`. Calls and views fail with 42883. Backups still restore, and name those views.
  A function with `RETURNS SETOF raster`, of a table by that name, fails too. Make them again under other names.
- Views of 0.4.0 that treat `proargtypes` as text fail with 42883, and a materialised view of `indclass` cannot be refreshed. Plain selections and `SELECT *` keep their columns and types.
- `query -o x.csv` of a shape without an SRID, such as `ST_Point(lon, lat)`, no longer loads without `--from-srid`, and GDAL reads it without a geometry. That is the [price of a fix](bugs/csv-takes-no-srid-for-degrees.md).
  Of ten kinds of file without a system, only one with `SRID=0;` loaded otherwise than in 0.4.0.
- In joins, a line of one point meets exactly what its point meets in PostGIS. PostGIS's own answers for such lines contradict each other: 2,058 pairs were covered, of 1,025 that intersected. Its distances to polygons also missed 141 of 1,799 pairs.
- `ST_AsMVT` gives such a line a step of no length, and their `ST_Union` is an empty collection where PostGIS has an empty line. Their CSV and GeoJSON are refused by `load`; GeoParquet loads.
- An empty raster and one whose pixels have no area can intersect here, and do not in PostGIS.
- `CREATE OR REPLACE` may rename a parameter or remove a default, which PostgreSQL refuses. A function hides another of the same types in a later schema, even from a call by names that only the later one has (42883).
- [Vector tiles' slivers](bugs/mvt-geometry-differs.md) were not attempted. They need the sweep of PostGIS's clipper.

## What held

| subject | tried |
|---|---|
| loading rasters | files of five pixel types through `raster2pgsql` with `-t`, `-P`, `-Y`, `-F`, `-I`, `-C` and `-l`; NaN as no data, skew, three bands, UTM, longitudes to 360; one tile for the whole world. `-R` is refused |
| joins | 17 forms on each of five tables: outer, semi, anti, three-way, by distance, with holes and points on tiles' edges. 82 were equal. PostGIS failed or timed out on the other three, which clip skewed tiles. A zone of 3,000 vertices, and invalid polygons |
| changes | `UPDATE`, `DELETE`, `MERGE`, `RETURNING`, `tile_by`, added, dropped and retyped columns, NULL and empty rasters, `restore_table`, `append`; four changes that waited for a row lock |
| rollups | four joins with 600,000 points, 45 times after each of five changes. They were compared with a computed outline, and three with PostGIS at the end |
| bad tiles | 500 damaged ones by binary `COPY` were refused with 22023, or stored and then gave answers or clear errors. A tile of 8 MB joined with 545,000 points in four ways |
| copies | `COPY` as text, CSV and binary; `query` and `load` in three formats; `pg_dump`; after the fix, a chain of three backups into three workers, whole and by snapshot. `--table` worked before it. All had rasters and lines of one point, and the backups and the dump had functions' defaults and comments |
| hidden tiles | policies, column grants and eleven views: the order of rows, errors of hidden tiles in another system or without a band, extents, sizes, plans and `system.added`. Nothing leaked |
| named arguments | search paths, prepared statements, bodies, groupings, 13 types of default, rights, and the catalogs under a role |
| materialised views | duplicates, NULL keys, an index made beside an open refresh and the reverse; 64 refreshes by two clients beside updates, while 698 reads each saw one whole version |
| `ShapeSweepTest` | It passed, before and after the fix of simplifying |

## Not tried

Failures of nodes, a dense feed, S3, more than six workers, rasters in the console, the connectors' real programs, and the changes to samples and subqueries in 205345af.
The pixel types of under a byte and big-endian tiles were left to `RastersAgainstPostgisTest`, which passed.
