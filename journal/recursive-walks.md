# A long recursive walk stays at the gateway

**Problem.** A walk down 4,000 reaches of a table of 20,000 took 25 s, where PostGIS takes one or two. Each step was translated, optimised, admitted and sent to a worker, for [4.7 ms](windows-on-any-table.md#what-stands-in-the-way), and found one row.
It did not compare all pairs: the cost was that of 4,000 small queries.

| option | |
|---|---|
| Keep the step's distributed plan | Not built. Planning was a fifth of a step, and the target needs half |
| Keep the step on the worker until it reaches a border | Not built. A task would need the rows that `UNION` has seen, and a way to hand over |
| Put the table into each step's plan as values | Not built. Each step would still be a query, and would index the table again |
| **Compile the step once, and keep its small tables at the gateway, with an index** | Built |

**The design.** After 32 steps, `ResidentStep` looks at the step's plan. It serves filters, projections, sorts, and inner, left, semi- and anti-joins with tables of at most a million rows and 16 MiB together.
`ResidentSide` finds candidates by the boxes of a spatial condition or by equal keys, and the join's whole condition decides. So a tree of parent ids gains as a river does.

- A step with more than 1,024 rows or pairs is a query, as before. The next may be resident again.
- After any error the step's own query decides, since the gateway computes on rows that the query might never reach. So does a probe with another SRID.
- A table with hidden rows is never kept, because the choice depends on its size.
- The translator treats a table of one row specially, so the step is compiled for a working table of two.

**Figures.** On one worker of a busy machine the walk took 0.66 s at first and then 0.33 s. The case with four workers, which allows 10 s, now equals PostGIS.
`RecursiveWalkTest` compares ten kinds of step with their plain twins, and counts the queries that they start. All ten fail without the change.

**What is left.** A walk over a larger table, or with an aggregate, a window or a volatile function in its step, still takes 5 ms a step. Keeping only the part of the table around the walk would serve the first.
The kept rows, like the walk's own 16 MiB, count against no user's memory.
