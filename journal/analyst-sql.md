# The SQL that analysts write

**The problem.** Our own tests asked for what we had built. To find what others would ask for, 166
queries were written in the manner of PostGIS tutorials and question sites, on Natural Earth and New
York's boroughs, and run with psql against both servers. 118 differed. Nearly all were refusals, and
one was a wrong answer: `ST_SnapToGrid` gave -0 west of Greenwich, so one node of the grid made two
groups (44 and 7 towns for PostGIS's 51). A second set of 102 queries and 86 load statements followed.
The sets probe the edges on purpose, so these shares say nothing about ordinary work.

Of the 268 queries, 204 then printed the same; `analyst_queries.sql` keeps those that do not depend on the day. Most of the rest are refused by
name (KML, 3D measures, ranges, `TABLESAMPLE`...); the others differ as docs/sql.md says.

The choices below were reasoned. Only the option taken was built, and none was timed.

**Keys.** `PRIMARY KEY` was accepted on a serial column, for GDAL, and given values went unchecked.

| option | against it |
|---|---|
| refuse given values | `ogr2ogr -preserve_fid`, and every `id integer PRIMARY KEY`, would fail |
| an index by key | a second partitioning of every table, to move, repair and compact |
| let any two writers conflict | concurrent appends to a keyed table would nearly always fail |
| **group by the key at the commit** | a scan of the key for each such load |

The search reads the latest snapshot with the load's own rows, and the commit goes through only if the
table is still as it was searched; otherwise it searches again. Serial numbers need no search unless
another load chose values meanwhile, which a counter in the table tells.

**Records.** A type is a constant of an enum, so it cannot list a record's fields. Parameterised types
would have touched every operator. A record carries its names and types in its value instead, and the few
fields that functions return are typed by name. Every set-returning function is `unnest` of a function
that gives an array, so one operator serves all, and several can go in step.

**`ALTER TABLE`** copies the table when a column comes or goes, since a segment never changes. The copy
would lose a load that commits meanwhile, so dropping the original fails if its rows have changed.

**Recursion** runs while the statement is planned, one query for each step. An operator that loops on the
workers would scale further, but tasks would no longer be stateless. Analysts' walks over neighbours are small.

**A scalar subquery** used to fail inside its aggregate on a second row, even in a branch of `CASE` that
nobody took. It now gives a value and a count, and the count is checked where the value is used.

## Details as of release 0.3

### Spatial joins

A join is a spatial join, and is searched by place, if it has one of these conditions on shapes from its two sides, stored or
computed: a predicate that implies contact, `ST_Equals`, `ST_Relate` with such a pattern, `&&`, `~`, `@`, `~=`,
an `OR` of predicates on the same two shapes, `ST_DWithin`, or `ST_Distance(a, b) < d` (also `<->`, `ST_DistanceSphere` and `ST_DistanceSpheroid`). The distance may be
a constant, come from either side, or be a sum of one term from each. So is
`LATERAL (... ORDER BY a <-> b LIMIT k)`. With neither that nor an equality, all pairs are compared.
`EXPLAIN` shows which, and what moves. Between points, equalities and ranges beside a distance narrow its search.

These read only the tiles that can matter:
- any of those conditions with a constant or a scalar subquery as the other shape, or as the distance;
- comparisons of `ST_X` and `ST_Y` with constants, in a table of points;
- `ORDER BY` a distance to such a shape, or between two tables, with a `LIMIT` of up to 100,000.

A comparison of a column with constants also filters the column that a join equates with it.

Such a join fails (22023) if two of the shapes that it could compare have different SRIDs, however far apart they lie.
Conditions on one table come first, unless they hold a subquery. So does an equality of the two sides, such as `a.zone = b.zone` or
`ST_SRID(a.g) = ST_SRID(b.g)`; also by `IS NOT DISTINCT FROM`, or through a third table.
Another condition on both does not, and nor does a `CASE` around the join. Empty shapes and the box operators need no equal SRIDs.

These are right, but cost more:
- A join that also has an equality reads its sides twice, and searches by boxes, if their SRIDs may differ. That includes a column that
  neither places its table nor declares an SRID in its type, and a shape whose SRID comes from its row.
- A computed side is made anew for each query, and [brought to the probes near it](spatial-exchange.md#details-as-of-release-03). It has no join index.
- On geography, the shapes of a searched table that have very long edges, lie around a pole or across the antimeridian, or are giants whose parts overlap,
  go to every task. If they are more than 1 MiB, they widen every search instead. A geography table that an earlier release filled is searched
  as if it had such a shape, until it is copied with `CREATE TABLE AS`, unless it has only points or its type says that it holds lines.
- A join by distance of two tables that both have giants brings all the shapes along each giant of one of them to its home.
- A row whose nearest neighbours must pass a condition on both rows looks at ever more of them. If none passes, it reads the whole
  table; an `ST_DWithin` in the same subquery bounds that.
- In a chain, each worker that gets a remote probe asks its own neighbours. Three tables of
  continents in a row took 14,000 tasks on 24 workers; chains of small shapes took under 100.
