# Guards and chance

Two kinds of expression can tell for which rows they are evaluated: one that fails, and one that is
volatile. The planner had assumed that neither could. `sum(6 / n) FILTER (WHERE n > 0)` divided by
zero, and `ON random() < 0.001` was asked of rows and not of pairs. We looked for the rest of each class by
reading every rewrite, and then asked PostgreSQL.

## What may fail

| where it failed needlessly | remedy |
|---|---|
| the operands of an aggregate or a window with `FILTER` | a `CASE` around those that may fail; plain columns stay plain, so points still fold |
| a correlated subquery under `CASE`, `COALESCE`, `AND`, `OR` or `FILTER` | the rows that do not want it give it NULLs |
| a subquery that is grouped before it is joined, for groups that no row asks about | the error is kept as a value of its group, and raised by the row that joins it (`DeferredErrors`) |
| a lateral function, for rows that `WHERE` drops | such terms are asked before the join |
| the select list on the right of a left join | it waits for the join, unless it computes with shapes |
| behind `OFFSET 0` or `MATERIALIZED` | a `Fence`, which the planner drops if nothing above it can fail |
| past a `LIMIT`; in a window that nobody reads | they are not computed |

For the grouped subquery two other ways were weighed, and not built. Joining first is quadratic when few
values correlate. A semi-join with the outer keys runs the outer query again for each subquery. Deferring
evaluates such an argument twice, and nothing else.

**Left.** An uncorrelated subquery runs even if no row needs it, and the terms of a `WHERE` are reordered.
Both can raise an error that PostgreSQL would not; neither gives other rows.

## What is volatile

`Determinism` states the law, and pushdown, join ordering, hashing, spatial search and unnesting ask it.
A volatile term of an inner join becomes a filter of its pairs. Any other join with one is the top of its own join
graph, so it is still searched by place.

The same reading found four more. A simple `CASE` evaluated its operand for each `WHEN`, so
`CASE floor(random() * 2) WHEN 0 ... WHEN 1 ... END` could be NULL; it is now a `Let`. Calcite merged the two
calls of `corr(random(), random())`. A call in a correlated subquery was made once for all outer rows; it is now
made to read the outer row, and unnesting does the rest. Each grouping set drew its own sample, which is now refused.

**Wrong guess.** That PostgreSQL asks every volatile condition of each pair. It pushes down one that reads a single
table, and commutes a left join that has one. We follow the standard there.

## Proof

With their default seeds, the random joins against nested loops now fail 19 of 200 queries on release 0.1,
among them 13 for order, 4 for `FILTER`, and one for chance. That last kind tosses a coin for each pair, and expects some row
of each side to keep only a part of its partners.

On fresh seeds, 4,000 such joins agreed with nested loops, and 1,000 more with PostGIS as well. Of 10,559 random
nests of subqueries, none had other rows than PostGIS's; 1,045 that call `random()` were refused, and 39 as too large (54001).
