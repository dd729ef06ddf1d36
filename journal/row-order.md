# The order of rows

**Problem.** An aggregate without `ORDER BY` sorted its input by value, so that moving a tile could not
change its answer. `ST_MakeLine` over `ST_DumpPoints` then scrambled a line, and an `UPDATE` stored it.
Only a sort directly under the aggregate was noticed. Outside suites showed it; our random SQL wrote
only queries whose answers do not depend on order.

## Options

| option | verdict |
|---|---|
| keep the order physically, in every operator | Not built. Joins are reordered, spill, and merge the results of tasks that may run twice. |
| find the order in the finished plan | Not built, though the old code began so. Unnesting drops sorts and adds groupings and windows, so by then the order is gone. |
| carry it in columns, from translation on | Chosen. |

A translated relation is an `OrderedPlan`: its columns, and sort keys that may be further columns. A function
gives its ordinal, `VALUES` and `UNION ALL` their position, a table its row id, a grouping its keys, and a join
those of both sides. Since they are plain columns, unnesting and the optimiser know nothing of them. They are
added only when something above asks, so other plans are as before.

**Row ids, and not values, break ties.** An id grows with the order of loading and survives every move, so
a track that was loaded in order makes the line that PostGIS makes. The order is then total, which replaced the
rewrite that broke ties in a CTE that is used twice, and its refusal of some window frames.

**`LIMIT` and results are sorted only if an order was promised** (`OrderPromise`) and a join may have lost it.
Otherwise `SELECT * FROM big LIMIT 10` would read the whole table, and a long series would not stream.

## Cost

Atlas at scale 0.00025 on three workers; the least CPU time of six runs, in milliseconds, on a busy machine.

| query | release 0.1 | now |
|---|--:|--:|
| a hull of `ST_Collect` for each species | 433 | 630 |
| `row_number` for each species | 661 | 750 |
| `lag` over a spatial join | 405 | 561 |
| `ST_MakeLine` over `ST_DumpPoints` for each parcel | 505 | 175 |

The first three carry row ids that their answers do not need. The last gained because a function in a
subquery is now an outer `Generate`, and no longer a join on the distinct geometries.

A review found that `ALTER TABLE` and `UPDATE` gave rows new ids as they arrived, so adding a column scrambled a track. Both now sort
by the old id, at the gateway, whose disk must hold what does not fit in memory. For a million points that took 5.5 to 6.7 s and not
2.4 to 4.1 s (three runs each, on a busy machine).

**Wrong guess.** That PostgreSQL is a reference for all of this. Under a hash join or a sorted grouping it
scrambles the same lines itself, so `RowOrderTest` holds the cases in which we promise more than it does.
