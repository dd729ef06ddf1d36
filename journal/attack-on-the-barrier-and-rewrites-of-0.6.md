# An independent test of the barrier and of the optimiser's rewrites

It ran on clusters of two workers, at 1da0cb9a and ca0c25f6. Each find has a case that said BUG at ca0c25f6, and a control that held. No node was made to fail.

## Finds

| case | kind | cause |
|---|---|---|
| `cast-to-oid-reads-hidden-values` | leak | `Leakproof` lists every implicit cast of an integer, but that of `bigint` to `oid` can fail. Behind a `CASE`, it passes a policy or view with a subquery. 24 queries gave a hidden longitude to four decimals |
| `own-policy-locates-hidden-rows` | leak | `EagerErrors` does not try an innermost guard first. A reader can write one that fails, as a forced policy on her temporary table |
| `stray-hole-locates-hidden-rows` | leak | `LeakproofEdges` believes a table's span, but a polygon's box is its shell's. A hole with an edge of 180 degrees makes a listed predicate fail |
| `correlated-group-fails-under-a-policy` | XX000, new | `GroupOrder.sources` cannot read captured columns, and now sees every query of a role under a policy. Release 0.5 answered |
| `view-with-a-limit-computes-all-rows` | slowdown, new | Every view is repeatable, so a bare `LIMIT` sorts even a series. It took 0.02 s in release 0.5, and now meets a timeout of 12 s |
| `one-update-makes-a-join-run-whole` | slowdown, new | After one `UPDATE`, a role without `reader` first joins the whole table to itself, without the zone that it asked for: 0.1 s became 4.2 s |
| `mode-changes-its-spelling-with-the-size` | small | `mode` and `sum(DISTINCT)` give 2 below the threshold and 2.0 above it. `percentile_disc` does so with 0 and -0. The cause was not traced |

At 460747e0 the first two leaks, the XX000 and the whole join held. The stray hole still said BUG, and the two other cases were not run again.

Three more slowdowns have no case. Each is the best of at most two runs on a shared machine.

| query | 0.5 | now |
|---|---|---|
| The three nearest of a million points for 2,000 places, with `row_number()` and a second sort key, within a radius | 0.13 s | 2.1 s |
| The same on geography, without a radius | 0.23 s | 2.5 s |
| `ST_Centroid(ST_Collect(geom))` of 500,000 small groups | 2.2 s | 5.5 s |

## What held

- About 60 joins and aggregates with failing terms gave the same on two tables that differ in one hidden row.
- About 400 pairs of statements read two tables with different hidden places, through column grants, six kinds of view and a materialised view. None showed places by its order, but for the first lead below. The other differences followed row ids, or varied from run to run.
- Twelve ways of removing or undoing a row left nothing of it in `ST_EstimatedExtent`, `pg_stats` or errors.
- About 1,350 statements of the transcripts gave a role under policies what they gave an administrator, but for the XX000 above and for rights that the role lacked.
- Unions and collections of 23 kinds of shape, 6,000 of each, agreed with PostGIS, and to the last digit with the form that is not rewritten. Only the type of an empty union of collapsed lines differed.
- 25 lists of aggregates in five groupings gave the same at five values of `geoquilt.gather_rows`, but for the spellings above. So did three clusterings, at three values.
- About 45 forms of a CTE or view were read twice, and equalled a temporary table. Two with a `LIMIT` over groups of shapes took other groups than `CREATE TABLE AS`, as the manual says.
- 108 lateral searches with ranks, ties, NULLs and empty shapes equalled their unoptimised forms.

## Changed tests

| test | verdict |
|---|---|
| `RollupTest`, `RollupsUnderChangeTest`, `ConsoleTest`, `SqlClient` | As strict: no assertion changed |
| `RandomJoinsTest` | As strict in its answers. It now gives the last tie-break itself, which the translator owes and `PlannerTest` checks |
| `PlannerTest` | As strict: it expects one more tie-break |
| `ConcealmentTest`, `RepeatedLimitsTest`, `QueriesAgainstPostgisTest` | Stricter |
| `KnownDifferences` | Stricter: it excuses less |

## Leads

- A view that hides places, and has a computed column that fails on visible rows, fails first on the row that is first by place. `WHERE id IN (5, 6)` then compares two places. The view's author must have written such a column.
- A ranked search on geography over a regular grid chose other rows than PostGIS. Rounded ties are the likely cause.
- Refreshes were only read. The console, exports, reads of the past, `REVOKE` during a recursion, and two readings in `UPDATE`, `DELETE` and `MERGE` were not tried.
