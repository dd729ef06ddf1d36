# Testing group joins and hidden rows from outside

## The problem

The join that aggregates a dense place without making pairs was new, and so was the rule for which past rows a restricted role sees.
Someone who wrote neither tested both through SQL, on four workers. The search for a hidden nest consisted of reading the code and running scripts within half an hour, so it is less than the hour that was wanted.

## What was tried

The joins used 60,000 points, 6,000 small polygons and 36 large, overlapping ones. The queries were drawn at random, with every comparison, five aggregates, and inner, left, semi and anti joins.
The values included NULLs, ties, NaN, integers of 2^62, decimals of two scales, and the years 1 and 9000. An infinite timestamp is refused when it is loaded, so no infinite dates were joined.
Each query ran five times, so that indexes could be built. Rows were deleted, inserted and moved after every 15 queries.
A later count found the group join in only 5 of 84 queries, so most of these comparisons tested the ordinary join.

| check | count | result |
|---|--:|---|
| grouped joins, compared with PostGIS | 3300 | all equal |
| `CREATE TABLE AS` and `INSERT ... SELECT` with kept, moved or NULL places, then counted and joined in both systems | 220 | all equal |
| Shapefiles that GDAL wrote with Z, M and null shapes, or edited in place | 9 | all loaded with the right number of rows |
| the [earlier leaks](attack-on-history-and-borders.md) under `as_of`: a retyped column, a replaced function, a plain view, a row hidden and then deleted, and a row without a key | 5 | all closed |
| views and materialised views that hide rows by subqueries, arrays or `EXCEPT`, read at a named snapshot | 14 | all refused with 42501 |

The analyst also tried expressions that fail only on a hidden row, her own functions, `EXPLAIN`, statistics, prepared statements, `ON CONFLICT`, `MERGE`, `COPY` under `as_of`, an expired exported snapshot, and `restore_table`. None showed a hidden place.
`ON CONFLICT` tells that a hidden row has some key. Deleted secrets can be read in the past once row security is turned off. The manual states both.

## What was found

A materialised view can be created over a function whose body is a query, but `REFRESH` of it and `CREATE OR REPLACE` of the function then fail with 0A000. A plain view of the same query is refused at once.

## Wrong guesses

Those materialised views first looked like leaks, because they showed a nest that had been hidden since. Their refresh had failed with an error, so they still held the old rows.
