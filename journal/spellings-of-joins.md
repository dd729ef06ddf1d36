# Joins as people write them, and functions that run late

**Problem.** Eight ordinary ways of writing a join took over 10 s on 250,000 points and 20,000 plots, where PostGIS takes two. Most compared all pairs, since `SpatialCondition` knew a predicate only in its plainest spelling.
Separately, a profile of joins that nobody had tuned for gave 37% of a worker's time to functions that ran too early or too often.

## What was built

| kind | rule | options that were not taken |
|---|---|---|
| `f = true`, `f IS TRUE`, `f::int = 1`, `CASE WHEN f THEN 1 ELSE 0 END = 1`, `NOT ST_Disjoint` | `TruthTests` finds the one condition that a wrapper depends on, and evaluates the wrapper for true, false and NULL. The truth table says whether it is `f` or `NOT f` | A list of spellings. Each framework has its own, and the table covers those that nobody has seen yet |
| `ST_Distance(a, b) / 1000 < 5`, `round(...) <= d`, `= 0`, `ST_DFullyWithin`, `ST_MaxDistance` | `DistanceBounds` works the limit back through monotone steps, adds a generous bound to search by, and keeps the condition | Replacing the condition. Rounding would then change pairs at the limit |
| an `OR` of searches or equalities | `DisjunctiveJoins` makes one join for each arm, and gives a pair to the first arm that is true of it | One search by the widest arm serves only the same two shapes in one metric. A `UNION` needs keys, and a shuffle to remove duplicates |
| nearest rows with `OFFSET`, or with a rank | The search finds offset plus count rows. `WindowedLimit` moves the limit below a window that only ranks | |
| nearest rows of a NULL shape | One such probe ranks the table for each task, and the others share its answer | A branch in the plan for NULL probes would read the table even if there are none |
| a subquery as a join's key | `JoinTranslator` computes it for each left row. `NearestJoinPushdown` does the same for a condition in `WHERE` | |
| a window in a lateral subquery | It is partitioned by a key of the outer row, if the subquery reads a shape | Doing so always. Joining back by value is better where many outer rows share one value |
| output columns of a top-N | `LateProjection` computes them at the gateway, for the kept rows | Computing them in each task. A task runs a plan for each split, so with a limit of 1,000 little would be saved |
| zones and templates | A function parses such an argument only when it differs from the last row's | |

Seven of the eight blocks now take under 10 s and equal PostGIS. A join that still compares all pairs says so in `EXPLAIN`, and from 100 million pairs on in a notice, which is sent before the query runs.
The estimate counts any step of unknown size as one row, so a large cross join above another join gets no notice. A statement under a policy gets none either.

## What each gains by itself

One worker with one thread held Atlas at 0.0025, and each query joined a year of sightings with the parcels. Release 0.4 and this build answered by turns, for five different years, and their answers were equal.
The machine's load was about 120, so trust only the ratios. Each row meets one change alone. Times are the client's, in ms.

| | release 0.4 | now | change |
|---|--:|--:|---|
| the 15 largest flocks, with `ST_AsText` | 855 to 1,069 | 101 to 179 | `LateProjection` |
| the 1,000 largest, with `ST_X` and `ST_Y` | 144 to 285 | 98 to 162 | the same; the ranges overlap |
| one species by hour in `America/Denver` | 273 to 349 | 53 to 120 | zones |
| one species by `to_char` of a time | 266 to 331 | 79 to 111 | templates |
| one reserve by its id | 7.7 to 9.9 | 8.2 to 9.4 | four more passes of the optimiser cost nothing that shows |

## What is left

- **A walk of 4,000 recursive steps** still took over 10 s, and [now stays at the gateway](recursive-walks.md). Each step is planned and dispatched anew, and would have to take 2.5 ms, where the smallest query takes about 5.
  A fifth of the gateway's 3 ms a step went to analysing the recursive term again, which is now done once. Keeping the plan would not be enough. A step should stay on the worker that holds its rows until it reaches a border, or the gateway should keep a small side and its index between steps.
- `<#>` as the order of a nearest search, a nearest search with a correlated `NOT EXISTS`, and `ST_Area(ST_Intersection(a, b)) > 0` without `ST_Intersects` still compare all pairs.
  The last implies contact only for valid polygons.
- NULL probes share no answer if the search's condition reads the probe, as `n.id <> s.id` does.
- A subquery in `ON` that reads only the right side becomes a key only in an inner join.
- `to_char` of numbers still parses its template for each row.
