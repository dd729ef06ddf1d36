# The third attack

Somebody who wrote none of it tried, as a user, to make the new rules for files, the namespace, sequences, key checks, and moves and clones lose data or
give a wrong answer. SQL ran statement by statement beside PostgreSQL. Files that were refused were also given to cab2c210.

## What broke

About 80 small CSV and GeoJSON files and a dozen from pyarrow, DuckDB and pandas were loaded. Each of these ended with exit code 0.

| input | what was stored | the rule now |
|---|---|---|
| `555 123 456`, `101,102,103`, or `192.168.100.200` beside decimal commas | a `bigint` | Groups of three stay text in a new column, unless another value is clearly a quantity |
| `1.234` beside `"12,5"`, with commas between the fields | 1.234 | The column's or the coordinates' mark counts there too |
| `LATDD`, `declat`, `INTPTLAT`, `XCOORD`, `Breitengrad` | no shapes | Names that differ only in their coordinate are a pair |
| `x` and `y` beside `Latitude (deg)` | the points of `x` and `y` | A latitude goes first, as it does without the bracket |
| `lat` beside `lat_hemisphere` | Santiago in Afghanistan | Refused |
| a header of one name above addresses with unquoted commas, and one number | the header was dropped as a title | Half of a column must be values, and not one cell |
| a feature's `id` and a property `id` | only the property | The feature's own is `feature_id` |
| pandas 3 after `set_index` on evenly spaced integers | no such column, since Parquet has only a start and a step | It is computed |
| an export to CSV in another system than 4326 | a reload took metres for degrees | The WKT starts with `SRID=` |
| the geodesic from (-60, -60) to (60, 60), as a straight edge | accepted, since both meet at the equator | The quarters are compared too |

The prefix has a price: GDAL 3.6 reads no shape from such a value. That is seen at once and has a remedy, `ST_AsText`, while a wrong datum is not seen.
For the codes I considered asking that a column's numbers differ in length. That would also keep `51 824 753 556` as text, but would make text of a small file of populations.
My first rule for hemispheres asked for one such column, and so refused a parcel's `plat_ref`.

**A false `--move` damaged the original.** A coordinator was copied, the original committed three more inserts and was killed, and the copy was started by hand with `--move` at another port.
It knew the running workers' addresses and incarnations. It answered from its old snapshot, and wrote under part ids that were taken, so the workers set the original's segments aside.
Back on the original, the table failed with 58000. Workers refuse a catalog that has gone back, but these never saw the copy's catalog: they only served its calls.
So when every coordinator has a new address, a move now forgets the members' addresses, as an upgrade already did. A true move loses nothing by that, since every node must then be given the new list.

## What held

- **Names.** Swaps of tables, columns and schemas under views, checks and prepared statements; `WITH` names and temporary tables that could capture a view's table; cursors across DDL; fourteen races of two sessions. Each gave PostgreSQL's result or an error, but for `regclass` (below) and a view's whole row, as in `row_to_json(t)`, which kept old column names and has since been mended.
- **Upgrades** from b587c5f, 2ac506ec and cab2c210 after `kill -9`, with views on views, colliding names, renamed serial columns and temporary tables left over; both builds' backups; and each old build's refusal of the upgraded directory.
- **Sequences.** `nextval` in some thirty places of a query, and in writes of 400,000 rows. Six clients on three gateways drew 2.76 million numbers beside `ALTER SEQUENCE`, while a worker, two coordinators and then all nodes were killed: none came twice.
  In 172 random scripts of two sessions, with `setval`, `RESTART`, `CYCLE` and changed defaults, no duplicate key was stored.
- **Keys and conflicts.** Six clients for two minutes on twelve rows, with giants, savepoints, `VACUUM` and equal keys of different spelling: no update was lost, and no snapshot had a key twice.
- **DateStyle** in defaults, checks, views, backups and on the workers.
- **Clones** by hand, of a clone, and with TLS under a feed, killed after one of three coordinators had edited its copy. A true move of three killed coordinators, one of them behind, kept every row.

## What stays

- A row of nothing but NULLs is written to CSV, but `load` skips it, since a spreadsheet's empty row looks the same.
- A failed load with `--writers` leaves the table that it created, empty. Stored shares wait for it, and others may have written to it meanwhile.
- A new column reads `1E5` and `1.10` as numbers, and an `epsg` column beside `x` and `y` is an ordinary one. `--text` and `--from-srid` decide.
- A spherical polygon means the smaller side of its ring, as in PostGIS, whatever GeoParquet's `orientation` says.
- A view's `'t'::regclass` is looked up at each reading.

## The cost of the checks on files

A profile of 500,000 CSV rows into a new table has no single cause. Of 691 samples, 260 infer types, 96 of them for timestamps; the two checks of long doubles take 100.
A shortcut past `BigDecimal` for a double in its shortest spelling gained nothing that a busy machine could show, and was taken out.

| three runs by turns | wall, s | the client's CPU, s |
|---|---|---|
| cab2c210 | 6.7, 7.0, 6.4 | 10.1, 10.3, 9.9 |
| with the checks | 7.7, 8.9, 8.4 | 11.7, 13.9, 13.4 |
| with this attack's rules and the shortcut | 8.1, 8.7, 8.6 | 12.4, 13.2, 13.7 |
