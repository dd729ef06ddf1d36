# Rights, hidden places and the audit

## The problem

Three roles covered all tables. Every reader saw every nest, an analyst had no space of her own, and every loader could drop any table.
PostgreSQL's model was the obvious one to take. The work was in where to check, and in what a spatial engine gives away that PostgreSQL does not.

## Where rights are kept

| decision | chosen | what lost, and why |
|---|---|---|
| grants and policies | a `Protection` in the object's identity, by column id | As rules of a table they would have merged for free, but schemas and sequences have no rules, and `LIKE INCLUDING ALL` would have copied them |
| a `GRANT` beside loads | `TableEdit` merges it | Counting it as a change of definition would fail every load in progress |
| memberships | with the users, outside the versions | In the versions, an old snapshot would keep a role alive. Grants have that problem, so `CurrentRights` takes them from the latest version whenever a statement's snapshot may be older |
| naming roles | by name | Ids would need a migration of the users. The price is that a `GRANT` can race a `DROP ROLE` and leave a name behind, so `CREATE ROLE` refuses a name that an object still has |
| what a loader creates | belongs to the role `loader` | With the user as owner, `DROP USER` of any loader would have begun to fail, and a drop cannot reassign tables in the same commit |

## Where they are checked

A statement is still tokens, so `TableAccess` checks each mention of a table as it is translated, and `StatementRights` lists what was needed. That list is checked again when the roles
change and at the commit. The columns come from Calcite's algebra (`ColumnUses`). I first meant to take them from the pruned plan, but an `UPDATE` carries all old columns without reading them.
A mention that the analysis does not know counts as reading every column, so a gap refuses too much and never too little.

`WITH CHECK` is a query on each batch of new rows at the gateway. A constraint that workers test would be faster for large writes, but cannot hold a subquery, and `COPY` has no plan to add a filter to.
One way for all was worth more than that speed, which was not measured.

## The barrier

PostgreSQL keeps every condition that may fail above the barrier. Here nearly every spatial condition may fail, and a table under a fence can no longer be searched where it lies.
But a scan already tests its terms in order, and before any join. So a barrier over one filtered table dissolves into the first terms of that scan. A spatial term of a policy
is sealed in a `coalesce`, since the optimiser would otherwise make a join of it, which runs after the reader's terms. Any other barrier stays as a `Fence` that no join crosses.

## What leaked anyway

`HiddenRowsTest` runs each statement on two schemas that differ only in hidden rows, and compares the answers and the errors. I expected it to find expressions evaluated on hidden rows. It found none.
It found this, in 8 of its 12 ways to hide rows:

    SELECT count(*) FROM nests n JOIN mine m ON ST_Intersects(n.geom, m.geom) WHERE 1 / (m.id - m.id) = 0 AND n.geom && <window>

The analyst's own rows raise the error, but only if a hidden row is near. There were two causes.

1. The gateway pruned the window by the table's extent and footprint, and sent no task. `Concealment` now plans as if such a table had rows everywhere. It drops most column statistics too, since a join's order can be told in the same way. That mended half of the failures.
2. A worker evaluates a side's filter only where the probing segment has rows. Deferring that until a probe has passed its own filter would undo the runtime filters, which go from the shapes to the points.
   Swallowing the error would be a wrong answer. So `EagerErrors` evaluates such a side once in full beforehand. Sides whose expressions cannot fail cost nothing.

Two more were found by reading. Rows come in Hilbert order, so a blurred row between two exact ones is located by its neighbours, and even by which of two errors comes first. Hence the sort under a view that hides places.
And `system.tiles`, the count of workers in `system.queries` and result shards all depend on where rows lie.

## What a policy costs

The mix ran as a reader at scale 0.0075, with 3 workers on 4 cores of a busy machine, 4 analysts and no loads. The policy was `species NOT IN (...)`, which hides 0.8% of the sightings.
Row security was off and on by turns, for 20 to 30 s each. Two pairs of warm-up came before the first and the third row.

| build | queries a second, off / on | ratio |
|---|---|---|
| the policy as a filter, and no statistics | 171 / 106, 168 / 111 | 1.52 to 1.61 |
| the same with `USING (true)`, which leaves only the blind optimiser | 169 / 143 | 1.18 |
| hidden rows as a bitmap, and statistics of categories | 183 / 171, 194 / 164, 180 / 151, 173 / 154 | 1.07 to 1.19 |

I had guessed that one more packed filter would be nearly free. But any filter takes a scan off its stored totals: the median of `burned_reserves` went from 16 to 38 ms. Deleted rows do not,
so `HiddenRows` tests a policy once for each segment and adds its rows to the deleted ones. That gave 17 ms. Without statistics `recolonisation` took 55 ms in place of 27, even under `USING (true)`.
A column with 100 rows for each value is hardly a coordinate, so those statistics stay, and it took 27 ms against 23. The two changes were timed together, and these two queries tell them apart.

## The audit

| option | verdict |
|---|---|
| a stored table | Each small load would write a second part, and changes of users cannot commit with tables |
| fields in the load's record | Those records are trimmed within minutes under a feed, and labelled ones are kept for good |
| **one more entry in the commit's own transaction**, which the controller folds into pages | Chosen. It is atomic, and adds no write |

At 200 loads a second no bounded log could keep single records, so writes, reads and logins are counted by the hour. Each kind has its own room, so a flood of logins cannot displace a `GRANT`.
A user who may create objects can still displace old records of definitions and rights. Records of definitions come from comparing the catalog before and after a statement, and those of users
from comparing the accounts, which is why none can hold a password.

## Policies and rollups

Rollups came later, and took a policy's columns as further dimensions. With 2,000 species beside the days, that passed their limit of 16,384 tuples, so a policy lost them.
Now a rollup under a policy leaves out the rows that `HiddenRows` has found, and has the policy in its key. The price is one set of rollups for each distinct policy.

`bench/policy-cost` counts the CPU of all nodes. The policy hid 1.1% of 30 million sightings, on 3 workers and 4 cores of a busy machine. A feed added 3.8 million rows between the two builds.

| build | ms a query, without / with | ratio |
|---|---|---|
| the policy's column as a dimension | 9.7 / 17.2, 8.8 / 14.7, 8.8 / 16.4, 8.5 / 14.9, 8.1 / 15.7 | 1.68 to 1.93 |
| hidden rows left out, while the restarted cluster warmed up | 17.3 / 14.5, 12.1 / 18.6, 13.2 / 11.8, 10.6 / 12.1 | 0.83 to 1.54 |
| the same, warm | 10.8 / 11.3, 10.1 / 11.4, 10.6 / 11.4 | 1.05 to 1.13 |

## A policy's cost in release 0.3

Hiding 1.1% of Atlas's sightings by their species cost a query of the mix 1.05 to 1.13 times its CPU (`bench/policy-cost` at scale 0.0075, 3 workers on 4 shared cores, three warm turns).
