# Two readings of one part see the same rows

**Problem.** A plan is a tree. A CTE or view that is named twice is translated twice, and at least seven rules copy a subtree. Each copy is then pruned and rewritten by itself.
`Determinism.isRepeatable` promised that a subtree gives the same rows *when run again*, and the rules took that to mean *when planned again*. Two things broke it: ties were broken after pruning, and some rewrites changed values.

**Rule.** Whatever decides a part's rows or values is settled when it is translated, and no later step may change either. Copies then agree by construction, and so do two statements.

| what could differ | where it is settled now |
|---|---|
| ties under `ORDER BY ... LIMIT`, also of a nearest search or a lateral top-N | `SortTranslator` always appends the logical order. `NearestJoinPlanner.withoutTies` is gone |
| a bare `LIMIT`, and `any_value` | by the logical order in a CTE that is used twice (as before), in every view, beside `OFFSET`, and below a window that sees order. Elsewhere `Determinism` forbids a copy |
| the border points of DBSCAN, and the seeds of k-means | they always see the logical order. They used to see it only if a reader wanted an order |
| the order in which `ST_Union` gets its rows | by value, or as promised by `VALUES` or `ORDER BY`; never by arrival |
| the digits of an aggregate | see [exact rewrites](exact-rewrites.md) |

## Options that lost

- **Compute a shared part once.** It needs a node with several readers in the exchanges, with retries and spills. It stops filters from reaching a CTE's tables. And it would not cover a subquery that is written twice, the several plans of a `MERGE`, or a temporary table that is compared with its query.
- **A fence around each copied part,** so that all copies are planned alike. Every rule that copies would have to remember it, which is the mistake that was made. A view read by two statements would still differ.
- **Breaking a nearest search's ties by all columns before pruning.** Every column of the side would travel with every candidate. The logical order is one or two integers.
- **Ordering every `LIMIT`.** `SELECT * FROM huge LIMIT 10` would scan the table. So the first page of a listing must say `OFFSET 0` to fit the later ones. On 2 million rows and one worker, that took 0.08 s in place of 0.07 without a condition, 0.5 in place of 0.04 with a cheap one, and 3.7 in place of 0.08 with a buffer of each point. Ordering only small tables would hide the matter until a table has grown.

## Cost

Three workers on four cores, beside other work; the median in ms, of 3 to 40 runs in one session for each build. The table has 2 million points.

| query | 128b8ce3 | now |
|---|--:|--:|
| a spatial join, grouped, `ORDER BY count, id LIMIT 100`, as in Atlas | 25 | 18 |
| `ORDER BY id DESC LIMIT 10` | 22 | 18 |
| the same by a column of 50 values | 18 | 18 |
| the nearest of 60,000 polygons, for 40,000 points | 414 | 296 |
| DBSCAN of 400,000 points | 1,090 | 1,292 |
| `LIMIT 10 OFFSET 10` | 10 | 20 |
| a view with `LIMIT 10` | 8 | 21 |

The last two now scan their table, and grow with it. The other differences are within the noise of that machine. Two joins like Atlas's were later timed by turns, three times each, beside the test suite. Their medians were 38 to 64 ms against 52 to 76 at 128b8ce3, and 75 to 474 against 359 to 716, which shows only how busy the machine was. Atlas itself was not timed. Its three top-N queries already sort by a key of their groups, and one gains a name as a last key.

## What is left

The logical order of groups whose key is computed from a shape is by key in a query, and by first row where places must stay hidden, as in `CREATE TABLE AS` or `DELETE`.
So a view that chooses among *tied groups of that kind* can choose differently in those two kinds of statement. Within one statement it does not. The first run of `TwoReadingsTest` found this; it follows from [the order of rows](row-order.md).
