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

## Details as of release 0.3

Some of these [have been mended since](bugs/small-sql-differences.md).

### Known differences

Queries
- A CTE runs once for each use, and the input of grouping sets once for each set; all runs give the same rows.
  Some correlated subqueries, such as set operations, run the query around them twice. Where that
  would repeat a call of `random()`, the statement is refused. So is a CTE that calls it and reads an enclosing query, if it is used from a subquery further in.
  A `LIMIT` that runs twice sorts its input by [the order of rows](../docs/sql.md#the-order-of-rows), and `NOT IN` a subquery with `random()` compares all pairs.
- `NOT IN` a subquery of several columns compares all pairs, and holds the subquery's rows in memory (53200). `NOT EXISTS` does neither.
- `set_config` is refused (0A000) where it might not act as in PostgreSQL: in a subquery under `CASE`, in a `UNION ALL` under `LIMIT`, or in a join's condition; under a `CASE` or `OR` on a stored table, if a `LIMIT` or another call on its parameter is there too; with a value that
  differs among the rows of a stored table, of a join's side or of a `LIMIT`'s input; in a CTE that is used twice, unless it is the parameter's only call and has constants; in a cursor `WITH HOLD`, and in another anywhere but in its select list; and if it changes the time zone of a statement that has a `timestamptz`.
- `clock_timestamp()` is read on the node that computes it, and costs what `random()` does. Where that would be refused, it is one time for the whole statement.
  Each statement of a message has a `statement_timestamp()` of its own, and a cursor computes with the settings of its `DECLARE`.
- A `RANGE` frame cannot end at `9223372036854775807 FOLLOWING`, and the aggregate `ST_Union` takes no grid size (0A000).
- Where SQL fixes no order, as among the ties of a window or of `DISTINCT ON`, the choice may not be PostgreSQL's.
- A volatile condition in `ON` is asked once for each pair. PostgreSQL asks it for each row if it reads one side only.
- `WITH RECURSIVE` must begin its statement. Each step is a query of its own, and the gateway holds the
  rows: at most 10,000 steps and 16 MiB (54000). Those of a CTE with `random()` that it reads count too. An outer `LIMIT` does not end it.
- The recursive term of a `WITH` query cannot read a `WITH` that begins the same brackets (0A000). Define that beside it.
- A lateral relation in a bracketed join cannot read the relations before the brackets (0A000).
- Some statements that PostgreSQL rejects are answered, such as a `FULL JOIN` on any condition.

Changes
- `UPDATE` deletes rows and adds them again, so it conflicts as `DELETE` does ([clients.md](../docs/clients.md)).
- `UPDATE`, and an `ALTER TABLE` that copies, sort the rows at the gateway to keep their order. That may spill to its disk.
- `ALTER TABLE` copies the table, unless it only renames, sets a default other than `nextval`, adds a key or drops a
  constraint. Of it and a concurrent load, the second to commit may fail with 40001.
- `ADD COLUMN` copies nothing, unless the column has a volatile default, a default of over 1 KiB, a check or a formula, is serial, or is the table's first spatial one.
- Defaults, checks and formulas are kept as text, so a column that has one can be retyped only among the integers,
  between `text` and `varchar`, or in its modifiers (0A000).
- [sql.md](../docs/sql.md#schemas-indexes-and-views) says what differs for schemas, temporary tables, indexes and views.
- **A serial column's numbers can be greater than PostgreSQL's**, since a stored value moves its sequence past it. [sequences.md](sequences.md#details-as-of-release-03) has the other differences.

Values
- A shape's Z or M cannot be NaN (0A000).
- Text sorts by code point.
- `numeric` has no NaN or infinity. Dates have no `infinity`, `today` or `now` literal, and
  timestamps end in the year 294247. Of time zones, only names with a slash and common abbreviations are known.
- Letters and their cases are those of Java's Unicode. So `upper`, `lower`, `initcap`, `ILIKE` and regular expressions
  are refused where a statement's `COLLATE "C"` may reach them. A view's or a table's column keeps that collation from its query, and has only ASCII's letters.
- Time zones follow Java's rules. Where those give a zone its neighbour's past, or `WET` and its like a city's, Geoquilt has the zone's own, as Debian's PostgreSQL does.
- No array holds its bounds. `pg_index.indkey` and its casts start at 0, so what would need that bound is refused: storing or extending one, mixing or comparing it with
  an ordinary array, and printing a cast. The slice `indkey[0:]` is an ordinary array. `indclass` and `indoption` are NULL, and `pg_attribute.attcollation` is 0.
- An array's type takes modifiers only in a cast of `ARRAY[...]`. They apply to its elements, and a column that is made of it has none.
- An array of `name` is a `text[]`, and so is a `varchar[]` column that release 0.1 made.
- A table cannot have a column of `regclass`, `regtype` or `regnamespace` (0A000): `CREATE TABLE AS`, a materialised view and an exported file keep the name, as `text`.
  So `=`, `<>` and `IN` look up a column of text that stands beside an OID; a name that is no longer known is refused.
  An array of them must be written with `ARRAY`. `pg_typeof` gives text.
- Columns are numbered again after `DROP COLUMN`, so `has_column_privilege` refuses a constant number. `format_type` refuses a
  modifier that no column has. 
- JSON nests 100 deep. `box3d` is another name for
  `box2d`, and a column of it, or a literal or a cast with Z, is refused (0A000).
- There is no range, enum or `timetz`, and no curve, TIN or polyhedral surface.

Errors
- A constant expression that fails, such as `1 / 0`, fails only when a row needs it.
- `CASE`, `FILTER`, a left join, a subquery's `WHERE`, `OFFSET 0` and `MATERIALIZED` keep an expression from rows for
  which it would fail. But the terms of a `WHERE` are asked in any order; an uncorrelated subquery is run even if no row
  needs it; and a subquery on the optional side of a right or full join, or one that computes with shapes, is computed whole.
- Where PostGIS reports bad input as XX000, Geoquilt reports 22023, 22P02 or 22P03.
- `Find_SRID` of an unknown column fails with 22023, where PostGIS has P0001.
- A coordinate that is not finite cannot be stored. It can be a literal.
- An invalid polygon is stored as given, with one notice a statement that counts them, and gets the same answers under every plan. A ring that crosses itself
  holds what it surrounds an odd number of times, parts that overlap mean their union, and holes are taken out of their shell. If its parts or rings meet each other,
  it is kept whole on every tile that its box touches, which makes joins with a large one several times slower. `UPDATE t SET geom = ST_MakeValid(geom) WHERE NOT ST_IsValid(geom)` mends them.
- Text becomes a geometry from WKT or hexadecimal WKB; GeoJSON needs `ST_GeomFromGeoJSON`.
- Binary input must hold closed rings of at least four points, even on its way into `ST_MakeValid`. An open ring of GeoJSON is closed as it is read.

Functions
- Finding a match of a regular expression takes linear time, so back references and lookaround are refused.
- A `numeric` power may have an exponent of nine digits, and a result of about 2,600.
- `to_char` knows the common date patterns (`TZ` not for a fixed offset; GMT is shown as UTC), and for numbers `9`, `0`, `,`, `.`, `G`, `D` and `FM`; `G` and `D` only if `lc_numeric` is C or English.
- Predicates on a `GEOMETRYCOLLECTION` treat it as the union of its parts, where PostGIS 3.3 often fails.
- `ST_Relate` and every predicate are exact; PostGIS 3.3 rounds crossings, and can overlook an edge that two lines share.
  A distance on the plane is the double nearest to the true one, for coordinates up to 1e100. PostGIS's may be a last bit off, and so break ties otherwise.
- A multipolygon whose parts overlap, as from `ST_Collect`, is the union of its parts to predicates and distances. A polygon on the plane
  is its shell without any of its holes, even if they overlap or leave it. What a ring surrounds twice is outside, as in GEOS; PostGIS's own tests of points take it for inside.
- A vertex with a NaN has no place, and nor have its edges, the inside of its polygon, or a point at infinity. They meet nothing, and a distance to nothing is NULL.
  `ST_Extent` passes over such a point, and `ST_Expand` leaves it as it is.
  In a line or polygon on the plane, predicates and distances take the greatest double for infinity.
- A polygon on the globe is the side of its shell that has its holes, or else the smaller side. An edge between antipodes, as in the envelope of the whole
  world, fails (22023) in a predicate, a distance, an area, a centroid or `ST_Segmentize`. Only a line of two vertices can be stored with one, as in PostGIS.
- A line of no length is a point to every predicate.
- -0 and 0 are one place, also to `ST_IsClosed`, `ST_Boundary` and `ST_RemoveRepeatedPoints`, where PostGIS compares
  bytes. As there, `=` tells them apart. A shape that is computed, such as a hull or an overlay, has 0 for both.
- PostGIS 3.3 gives a distance of zero for some pairs of long geography lines on opposite sides of
  the globe, and sometimes too great a one between shapes whose parts lie far apart. Geoquilt gives the true one.
- An array for `ST_Union`, `ST_Collect` or `ST_MakeLine` must be written in place, as `ARRAY` or `array_agg`.
- `ST_ClusterKMeans` starts from other seeds, so it may number or find other clusters; it takes no `max_radius`. `ST_GeneratePoints` draws other points for a seed, and exactly as many as asked for.
- `ST_MaximumInscribedCircle` finds a radius within a thousandth of the shape's extent of PostGIS's.
- On geography, a shape covers itself and what runs along its edge, which PostGIS denies.
- `ST_ClusterDBSCAN` numbers its clusters by place, not by the order of the rows, and gives an empty shape none.
  A shape between two clusters joins its earliest core neighbour; without an order, the least by place.
- On a large table, the centroid or a measure of an `ST_Collect` or `ST_Union` is [added up in parts](large-groups.md#details-as-of-release-03), and may differ in its last digits.
- Where an overlay's shapes give a place two heights, or none, its Z may not be PostGIS's. If only some
  of them have Z, one of the two systems may drop it.
- Geographies that are nanometres apart, such as a pole and a point a last bit from it, may intersect. In PostGIS those two do not, though their distance is 0.
- The rings of an intersection or difference with an area of more than 1,024 vertices may start at other vertices.
- `ST_ReducePrecision` may round a coordinate that lies halfway the other way, and choose another Z where vertices merge.
  Where rounding leaves PostGIS's `ST_LineSubstring` empty or repeats its last vertex, as for fractions of 1 and 1, Geoquilt's is neither.
- A line has no vertices or at least two, so `ST_MakeLine` of a single point fails.
- Overlays and predicates of an invalid shape, such as a line without length, may differ. If an overlay
  fails on one, the error names its defect.
- `ST_OffsetCurve` differs from PostGIS 3.3's where a line crosses itself, or turns more tightly than the distance. Such a curve, or that of a closed line, has one vertex at an outer corner of under 3 degrees.
  A tolerance may merge other sites in `ST_VoronoiPolygons` and `ST_DelaunayTriangles`.
  Triangles, and the faces of `ST_Polygonize`, come in another order and start at other corners.
- PostGIS 3.3 is often wrong about a collection with an empty part. Geoquilt answers as if the part were not there.
- A buffer passes over inner corners after an edge shorter than 1% of the distance, as PostGIS's does.
  Where the distance is far greater than a line's bends, both lack parts beyond a flat end.
- A round buffer is checked to surround its shape. PostGIS 3.3 leaves a false hole in the buffer of
  some small closed lines, in any style, or loses its whole middle, and drops lobes of a polygon that crosses itself; Geoquilt does not.
- Geography is on WGS 84 or GRS 80, in SRID 4326, 4167, 4258, 4269, 4283, 4617 or 4674. `ST_DistanceSphere` takes any longitudes and latitudes on Earth.
- `ST_Centroid` of a concave geography is as far off as PostGIS's, whose method it follows.
