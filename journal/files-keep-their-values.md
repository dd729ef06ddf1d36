# A file keeps its values, or the command fails

**Problem.** `load` accepted whatever COPY accepts, and `query` wrote whatever a format could hold. Both exited with 0 after they had changed data:
`02/04/2026` became 4 February beside a rejected `17/04/2026`; a time was cut to a date; `--replace` emptied a table when every row was rejected;
`year=2020/part.parquet` lost its year; `numeric` went to Parquet as a double; Fiji with spherical edges contained Harare; a text column `wkt` overrode a typed geometry;
and a title row or "Decimal Latitude" gave a table without shapes. An earlier pass had mended such samples one by one, and new ones kept coming.

**Cause.** There was no rule. COPY's leniency is right for a program that chose its values, and wrong for a file that somebody else saved.

**The rule now** has three parts, each in one place.

1. A value with two readings is read as an option says, or as its own file proves, or the whole load fails (`Spellings`). `--rejects` does not apply, since the other rows are in the same doubt.
2. A value that its column would round or cut is a bad row, unless `--round` is given (`ExactValues`, `ShapeFitter`).
3. What a file declares (a spatial type, edges, a system, a folder's key) goes before any guess from names.

## Options

| question | options | choice and reason |
|---|---|---|
| order of day and month | the session's `DateStyle`; always ask; what the file proves | The default `MDY` is nobody's statement about a file, and was the bug. Always asking refuses files that have a 17th. So an explicit setting counts, and then proof. |
| scope of a proof | the load; the file; a column of a file | A column of a file. Files of one load come from different people, and a file of only early days proves nothing, so it is refused even beside a proven one. |
| when to look for proof | always a first pass; only on meeting a doubtful value | On demand, once for each file. A file of ISO dates and plain numbers with commas between its fields is read as often as before. |
| parsing dates in the client | SQL's parser under each order; a small matcher that rewrites the date | The matcher, for the usual forms: the time's text must stay as it is for the check of zones and nanoseconds. SQL's parser judges the rare forms. |
| `numeric` without a scale, to Parquet | a double if exact; text; DECIMAL(38, 18); a second query for the scale; a spool | A spool. Text breaks every `round(x, 2)` for its reader, a fixed scale rounds `avg`, a second query doubles the work and may give other rows, and a type that depends on the values differs between the files of one export. The spool costs the result's size as text on disk. |
| spherical edges into a `geometry` column | add vertices along the geodesics; refuse | Refuse. Adding vertices changes the shape, and still needs a cut at the antimeridian. |
| planar edges into `geography`, and geography to GeoJSON | refuse all but points; refuse what strays by over 1% of an edge's length | The tolerance. Here the user has named the target, and parcels would otherwise always fail. |
| several coordinate names | a list of spellings; words | Words, without fillers such as "decimal" and "deg". Only a single pair counts, so `lat_deg` beside `lat_min` is refused. |
| a title | the first line that names a geometry; also narrower than the header | Also narrower. The first alone would drop the rows of a data dictionary that has a row `geometry`. |
| a quoted empty field | NULL, as before; an empty text, as in COPY | An empty text, which our own CSV needs, unless the header is needlessly quoted: such writers quote a missing value too. |

## Wrong guesses

- I took `2-Apr-26` for unambiguous, since only one order fits it. A test showed that it loaded without an option, and so would `2-Apr-65`, as 2065. A year of two digits now always needs an order to be given.
- I meant to read the order from the session. pgJDBC sends `DateStyle=ISO` at login, which replaces the role's value, and a session cannot tell a chosen `MDY` from the default. The client reads the variables and `pg_db_role_setting` itself.
- I expected Arrow's durations to be a type of Parquet. They are plain integers, so 90,000 milliseconds would have become 90,000 seconds in an `interval` column. A typed number is now refused there.

## What stays

- A row of only separators is skipped, so a row of nothing but NULLs does not survive CSV.
- A time without a zone is taken as UTC by a `timestamptz` column.

## Cost

One million CSV rows (an id, a timestamp, a double of 17 digits, a text and two coordinates) into a new table, one worker, the client on four cores of a busy machine, old and new by turns:

| build | wall, three runs | the client's CPU (user) |
|---|---|---|
| cab2c210 | 12.8, 10.7, 10.6 s | 13.6, 13.7, 14.3 s |
| with these rules and the label's digest | 16.4, 14.0, 14.4 s | 20.2, 19.1, 20.2 s |

That is about a third slower. [A profile](third-attack.md#the-cost-of-the-checks-on-files) shows no single cause. The spool's cost was not measured.

## Details as of release 0.3

### Loading

A file's content tells its format, and one load may mix formats. CSV, GeoJSON and FlatGeobuf may be compressed with gzip.

| format | geometry | coordinate system | a bad row is named by |
|---|---|---|---|
| CSV, with commas, tabs, semicolons or bars, as its first lines or Excel's `sep=` line show | a column of WKT or hexadecimal WKB, or a longitude and a latitude | 4326, or a value's own `SRID=` | line |
| GeoJSON: a collection, or a feature a line | each feature's | the `crs` of the geometry, the feature or the collection, or 4326 | line and feature |
| GeoParquet, with WKB or a native encoding, and any codec but LZO | the primary column | the EPSG code in its `crs`, or 4326 | row |
| plain Parquet | a column of its `GEOMETRY` or `GEOGRAPHY` type; if it has none, as in CSV | the EPSG code of that type, or 4326 | row |
| Shapefile, without MultiPatch. Name the `.shp`; its `.dbf` must lie beside it | each feature's | the EPSG or ESRI system whose datum and numbers equal those of its `.prj`, or without one 4326 | feature |
| GeoPackage, without curves. If it has several layers, `--layer` chooses one | each feature's | the layer's, or 4326 | feature |
| FlatGeobuf, without curves | each feature's | its EPSG code, or 4326 | feature |

- All the files are one transaction, with the table's creation or `--replace`, which keeps the
  table's columns. If the answer to the commit is lost, the exit code is 3 and the message gives a
  `--label` with which the command can safely be repeated. Under a [label](../docs/transactions.md#loading-exactly-once) that has committed, the command sends nothing.
  It exits with 0 if the user, the files' contents and the options are the same, and the table that it filled still has that name; otherwise with 1.
- `--replace` fails if it would leave the table empty, because the files have no rows or all were rejected. `TRUNCATE` empties a table.
- A tab-separated file with GBIF's `gbifID` or eBird's `GLOBAL UNIQUE IDENTIFIER` in its header is read as they write it, without quoting. If another program has saved it with quotes, put `sep=` and a tab on a line before the header.
- For a new table every file is read twice, so that the types fit every row. Text becomes `bigint`,
  `double precision`, `boolean`, `date` or a timestamp only if all of a column's values are such;
  `01234` stays text, and numbers that a double would round become `numeric`. Lists and nested objects become `json`.
  `--text COLUMN` keeps a column as it is written. For other types, create the table first.
- Names go to lower case, with `_` for spaces and punctuation, and `_2` after a name that is taken. A field keeps its column through all the files of one command;
  where two names differ only in these ways, give them in the same order to every command.
  The geometry is `geom`, or an existing table's first spatial column. The fields that it is made of also fill the table's columns of their names, a spatial one in its own system.
  A column that a file lacks is
  NULL, even if it has a default; for one that the table lacks, see [later files](files-as-they-come.md#details-as-of-release-03). A single shape fits a column of multi-shapes. A row that breaks a key or a
  `CHECK` fails the whole load, and its line is not named.
- A GeoJSON feature's `id` is a column. If a property `id` has another value, the feature's own becomes `feature_id`, which `--round` leaves out. Members that GeoJSON does not define are ignored. A name with two values in one object fails the load. A position's fourth number is its M.
- A named index of pandas is a column, also if Parquet holds it only as a range.
- Shapes are reprojected as by `ST_Transform`, vertex by vertex. A system without an EPSG code is
  refused until `--from-srid` gives one.
- A bad row is one that COPY would refuse, one that [its columns would change](files-keep-their-values.md#details-as-of-release-03), or one whose longitude or latitude is impossible.
  `--rejects` lists each with its file, place, reason and values. A file that cannot be parsed or is ambiguous always fails the load.
- A file that was cut short fails the load if the cut shows. CSV is taken to be cut if its last row has no line end and lacks fields, or ends in a value that cannot be read (of a number or a time: in what may be its start).
  A cut at a line's end, or one that leaves a sound value such as `5` of `52.125`, cannot be seen, and PostgreSQL stores that row too. `load` prints a note if the last line has no line end. In a file compressed with gzip, a cut shows.

### Values that do not fit

COPY rounds or cuts some values without a word. To `load` these are bad rows, unless `--round` is given:

- a time of day in a `date`, a date in a `time`, and a zone other than UTC in a type without one;
- more decimals than the column has, which for times is at most six;
- more digits than a `real` or a `double precision` gives back, and a fraction in an integer;
- spaces beyond the length of a `varchar`, and a Z or an M that the column lacks;
- a line or polygon with spherical edges in a `geometry` column. If an edge would stray by more than 1% of its length, as across the antimeridian, `--round` does not help;
- a Parquet shape with planar edges in a `geography` column, if an edge would stray that far.
