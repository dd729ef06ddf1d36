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

## Remote probes in a chain

In release 0.3, each worker that got a remote probe asked its own neighbours. Three tables of continents in a row took 14,000 tasks on 24 workers, and chains of small shapes took under 100.
