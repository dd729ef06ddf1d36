# A trial of clients, files and analysts' SQL at release 0.5

The trial ran at 128b8ce3, on three workers and three gateways beside PostGIS 3.3. Each find has a case with a control. The causes were read in the code and fit the controls, but no fix was tried.

## Found

In the first five, `geoquilt load` exits with 0. All five lie in how fields are matched to columns.

| case | what happens | cause |
|---|---|---|
| `load-drops-a-repeated-field` | Under the header `id,count,count,count_2`, the second `count` is stored nowhere. | `ColumnNaming.OfFile.of` returns the fields' own spellings without checking that they differ. |
| `load-fills-a-column-beside-a-generated-point` | If the first spatial column is generated from `lon` and `lat`, every point is also stored in the second, which the file lacks. | `TargetTable.COLUMNS` leaves out generated columns, so the second counts as the first. |
| `load-misplaces-a-second-column-called-geom` | In a table `(entrance, geom)`, a CSV field `geom` fills both. The table's own GeoParquet or GeoJSON export loads with `geom` NULL and the shapes in a new `geom_2`, which the command does mention. | `RowFitter.heading` with `callsGeometry`, and `ColumnNaming.isFree`. |
| `geopackage-fills-the-wrong-spatial-column` | A GeoPackage's column `dropoff` is stored in `pickup`. | `GeoPackageInput.features` gives no name for its geometry. |
| `geojson-property-changes-its-column` | With the properties `Name`, `name` and `name_2`, a feature that lacks the first has the others stored one column to the left. | The same shortcut as in the first case, which is decided for each feature. |
| `dump-loses-a-table-by-its-default` | After `SET DEFAULT now() AT TIME ZONE 'utc'`, PostGIS rejects the dump's `CREATE TABLE`. psql prints the error, goes on and exits with 0. `SET DEFAULT NOT true`, and a formula that is one column named `current_...`, do the same. `geoquilt restore` takes such defaults. | `PgConstraints.shown` brackets only expressions with an operator's token. |
| `dumped-views-do-not-load` | Seven kinds of view do not load into PostGIS: `:=`, `&& ANY`, three further ways to compare geometries, and an alias or a CTE that is named like a function. PostGIS's own dump writes such aliases. | `:=` is printed as two tokens, and the qualifying of operators and functions misses these forms. |

## Tried, and nothing differed

| subject | what was compared |
|---|---|
| Random queries | 889 joins, groupings, windows and top rows over 120,000 points and 6,600 polygons, each three times. 415 ran with `geoquilt.gather_rows` at 700, between random changes. |
| Written queries | About 120, of which 41 were aimed at the rewrites of unions, percentiles, clusters and windows with `gather_rows` at 300. They differed only in refusals, in digits near zero, in the documented clusters of empty shapes, in cluster numbers, and in the Z of an empty centroid. |
| Changes | 30 scripts of updates, upserts, merges, savepoints and cursors, of which 24 could be compared to their end. Keys of 17 types with values that are equal and spelt differently. |
| Warm indexes | 11 pairs of nearly equal constants, and 9 expressions under two time zones and date orders. |
| `COPY TO` | 19 exports in text, CSV and binary had PostGIS's bytes, in any order of rows. Eight in `FORMAT columns` showed no value of a row that was filtered out. |
| Shards | 45 queries, plain and copied, in five shards through three gateways. |
| Parameters | Of 943 statements that PostGIS prepares, 30 were refused and 18 had another type, in text or shapes only. |
| GDAL | Loads, appends, truncations, reads and edits. Messages differed, and one sum that depends on the order of rows. |
| `pg_dump` | Twelve sets of changes of definitions in the middle of a dump left it as it was. Of 257 views, 247 went from PostGIS to Geoquilt, and 243 back. The other ten were refused by name. |
| Faults | Six exports and cursors of 1.3 million rows kept their rows while a second of three workers was killed, and then while a coordinator was stopped and killed. In seven deaths of a gateway, by SIGKILL or SIGTERM, all 21 loads and 7 exports had true exit codes, and each repeated load stored its rows once. |
| Odd values | 88 odd values at row 10,500 of a CSV file. 400 rows of extreme values through CSV, GeoParquet and GeoJSON lost only a coordinate's negative zero in text, and the Z of an empty point in GeoJSON. |

## Leads

- `dropoff_lon,dropoff_lat` is stored in `pickup` of a table `(pickup, dropoff)`.
- Where the only geometry is generated, `load` takes a longitude of 500.
- A field that is spelt exactly as a column can lose it to an earlier field: `NAME,name` puts `NAME` into `name`.
- `nextval` in a cursor or a portal is drawn for rows that were not fetched, so `currval` after `FETCH 1` was 10 where PostgreSQL has 1.
- `row_number() OVER ()` above a `LIMIT` without an order numbers other rows from one run to the next. SQL allows that, but QGIS makes the keys of query layers so.
- Only read: an Execute with a limit of rows may move the cursor of a large `FETCH` by less than its count. A Parquet export keeps repeated column names.
- QGIS, GeoPandas, PgBouncer, pgJDBC's own interface, postgres_fdw and S3 were not run, nor was the script of variants. No gateway was paused or cut off, and none was seen to die after a commit and before its answer.
