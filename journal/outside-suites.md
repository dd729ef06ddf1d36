# Running PostgreSQL's own tests

**The problem.** Our cases test what we thought of. PostgreSQL's 41,000 statements do not share our blind spots, but their
expected output assumes that every earlier statement worked, and Geoquilt refuses many.

**Lockstep.** So the oracle is a live PostGIS, and a statement commits in both systems or in neither. A table that Geoquilt
cannot create then exists in neither, and whatever reads it is "rejected by both", which we count apart from "equal". Geoquilt
had no savepoints then, so after a failure inside a script's transaction both roll back and repeat it. One thing escapes:
PostgreSQL's sequences move even in a transaction that is rolled back.

**The suite was not enough.** After its findings, a throw-away script called each scalar function, operator and cast that we
have with the edge values of its types and with NULL, and fed random text to each parser and template: 130,000 expressions.
It found more than the suite had, and `sql/scalars.sql` keeps a case of each kind:

- `to_date` and `to_timestamp` cut a field at its usual width, so `2020-01-123` was the 12th. A regular expression made from
  the template could not follow PostgreSQL's rules for skipping, and a small parser replaced it.
- `IN` gave all its operands one type, and `= ANY` the array's. PostgreSQL gives the *list* one type and then chooses an
  operator, so a `real` meets a `numeric` in double precision.
- `INTERVAL '1:30.5'` is minutes and seconds. Negating an interval went through a double.
- `timestamp(0)` rounds a half away from the year 2000, where PostgreSQL's count begins.
- `width_bucket` of numerics was computed in doubles, and `to_char` of a float printed digits that it does not have.
- An array literal kept a backslash and lost the space that it escaped.

We had expected the functions that are not strict to be the large class. There were three.

**Where we did not follow.** PostgreSQL 15 drops the fraction of `INTERVAL '1:30 0.7 weeks'`, and its `width_bucket` puts 10
beyond a range from 1e30 down to -7. Both look like its bugs.

**What was left after that.**
- `COPY` differed on 7 of 2,500 random inputs. An end-of-data mark inside the header is now an error, and a lone backslash as
  the last byte no longer hides a NULL.
- All arrays of strings were `text[]`, which cannot say whether its spaces are padding: either rule for `= ANY` was wrong for
  some. They now have PostgreSQL's three types. We had expected that to be large, but every array function was already defined for each type.
  `varchar[]` was needed too, since a `char(n)` ignores the trailing spaces of a `varchar` and not those of a `text`.
- `COLLATE "C"` would need a collation on every value, and second versions of the case functions and letter classes. Its usual
  use is `ORDER BY`, so the parser refuses the functions that it may reach instead.

## Known differences

The manual has the main differences [from PostgreSQL](../docs/sql.md#known-differences) and [from PostGIS](../docs/functions.md#differences-from-postgis). These rarer ones were each tried again for release 0.5.
Others [have been mended](bugs/small-sql-differences.md).

These are refused with 0A000:

- A CTE that calls `random()`, if a query uses it twice, or if it reads an enclosing query and is used from a subquery further in.
- `set_config` or `setval` in a subquery that only some rows need. `set_config` also in a cursor `WITH HOLD`, with a value from a stored table's rows, and if it changes the time zone of a statement that has a `timestamptz`.
- A `RANGE` frame that ends at `9223372036854775807 FOLLOWING`.
- A recursive term that reads a `WITH` from inside its own brackets. Define that beside it.
- A temporary sequence in the default of a lasting table.
- Extending `pg_index.indkey`, or printing a cast of it.
- A modifier in the type of an array column, and `format_type` with a modifier that no column has.
- An array of `regclass` that is not written with `ARRAY`, and a `box3d` with Z.
- The pattern `TZ` of `to_char` at a fixed offset. GMT is shown as UTC.

These give other results:

- Each statement of a message has a `statement_timestamp()` of its own.
- A constant expression that fails, such as `1 / 0`, fails only when a row needs it.
- Timestamps end in the year 294247, and a `numeric` power may have about 2,600 digits.
- `CREATE TABLE AS` keeps a `regclass` as its name, in a column of `text`.
- `DROP DEFAULT` is accepted for an identity `BY DEFAULT`.
- `Find_SRID` of an unknown column fails with 22023, where PostGIS has P0001.
- Text becomes a geometry only from WKT or hexadecimal WKB, so GeoJSON needs `ST_GeomFromGeoJSON`. That closes an open ring.
- `ST_Extent` passes over a point with a NaN. `ST_ClusterDBSCAN` gives an empty shape no cluster, and `ST_GeneratePoints` draws exactly as many points as were asked for.
- `ST_DistanceSphere` takes longitudes and latitudes in any system on Earth.

### Seen in release 0.3, and not tried again

- A volatile condition in `ON` is asked once for each pair. PostgreSQL asks it for each row if it reads one side only.
- Time zones follow Java's rules. Where those give a zone its neighbour's past, or `WET` and its like a city's, Geoquilt has the zone's own, as Debian's PostgreSQL does.
- `G` and `D` in `to_char` need an `lc_numeric` that is C or English.
- What a ring surrounds twice is outside, as in GEOS. PostGIS's own tests of points take it for inside.
- In a line or polygon on the plane, predicates and distances take the greatest double for infinity.
- In `ST_ClusterDBSCAN`, a shape between two clusters joins its earliest core neighbour, or without an order the least by place.
- `ST_ReducePrecision` may round a coordinate that lies halfway the other way, and choose another Z where vertices merge.
  Where rounding leaves PostGIS's `ST_LineSubstring` empty or repeats its last vertex, as for fractions of 1 and 1, Geoquilt's is neither.
- A buffer passes over inner corners after an edge shorter than 1% of the distance, as PostGIS's does.
  Where the distance is far greater than a line's bends, both lack parts beyond a flat end.
- A round buffer is checked to surround its shape. PostGIS 3.3 leaves a false hole in the buffer of
  some small closed lines, in any style, or loses its whole middle, and drops lobes of a polygon that crosses itself; Geoquilt does not.
- `ST_Centroid` of a concave geography is as far off as PostGIS's, whose method it follows.
