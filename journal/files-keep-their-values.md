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
