# An attack on pruning by windows, halos of boxes, rollups of shapes and admission

**Result.** No comparison found a wrong answer. Reading found one small leak, which is mended in part: [pruning told the exact width of the widest hidden shape](bugs/pruning-told-the-width-of-hidden-shapes.md). It also found two ways in which admission refuses a query needlessly, and those are open.

The reader wrote none of this code. All trials went through SQL, on eight workers as processes with heaps of 600 MiB, at the real thresholds. The machine had a load of 70 to 200, so nothing was timed. The scripts were not kept.

## Trials

| trial | compared with | amount |
|---|---|---|
| `variety check` at scale 0.00025 and 59342365, seed 73101. | PostGIS | 454 queries, three times each. PostGIS was too slow for 46 more. |
| The same after deletes, moved shapes and small loads, seeds 73102 to 73104. | PostGIS | 1,091 queries, and 109 skipped |
| Chains of two to four tables with inner, left, right, semi and anti joins, and a window on any table, in `ON`, in `WHERE` or from a subquery. The predicates had boxes, constant and varying distances, geography, a moved shape or a second spatial column. Beside them ran semi-joins by distance with conditions on the far shape, nearest searches with ties and `OFFSET`, and overlays with giants. The six tables had NULLs, empties, giants and far-flung multipoints, in three regions that reach the date line and 88 degrees north. Writes and two roles' policies came between, and four in ten ran with `geoquilt.use_rims` off. | PostGIS | 3,147 queries, twice each. A quarter were empty. |
| The same forms under `geoquilt.as_of`, or with `system.added` and `system.removed` in place of any table, after a later truncation. | PostGIS, on copies of each version | 746 queries |
| Windows on a side with a cap over the pole, a shape across the date line, a long arc or an empty shape, as geometry and as geography. | PostGIS | 680 queries |
| Nine forms of aggregated joins in open snapshots, under three roles, with pending rows. A writer updated, deleted and reinserted shapes and points, and truncated a table. One worker was drained and brought back. | PostGIS in the same snapshot for a quarter, and otherwise the query with a volatile condition | 7,601 queries, of which 2,997 ran six times, and 1,116 writes. Only a fifth of a sample read a rollup. |
| Failing conditions beside views with subqueries and joins, and beside a blurred view under `count` and `sum`. | the same with other hidden rows | about 25 statements by hand |

Four drawn queries had a subquery in the `ON` of a right join, and got 0A000.

## Admission

Without `statement_timeout` and `geoquilt.queue_timeout`, the rule of refusal is that of release 0.4. With either, two cases go wrong. Both were shown with the stopped clock of `AdmissionTest`, and not on a cluster. They are [mended](bugs/admission-refuses-needlessly.md).

- **The forecast ignores that queries run side by side.** A user has 128 long reports running, and four more have waited 7.6 s. With a timeout of 15 s the next is refused at once, though the whole queue starts when five of the 128 end. Release 0.4 made no forecast before 10 s, and compared it with 80 s. A pace could be believed only once it rests on some turns.
- **One user can close the places of all.** A cancelled task that has not reported counts as queued for all of its time. So 56 queries that meet their own timeout of 400 ms close the wide places from 64 to 8. Another user's ninth query, with a `queue_timeout` of 1 s, is then refused. Each query that is served well opens one place again.

## Suspicions that came to nothing

- **A view's secret table as a window.** A view with a join or subquery is computed first, so only its visible rows prune the reader's tables.
- **A shape's number that comes to mean another shape.** Row ids are not used again after a rollback or a savepoint, and the numbers begin anew with each storage, timeline, truncation and added column.
- **A correction that lacks a shape.** A correction names the shapes that it knows, and an extension adds to those only if no row of the chunk is near the new shapes.
- **`UnneededSorts` under a blurred view.** It stops at the view's fence, so errors still come in the order of loading.

## Not tried

- Moves by measured work were only read, in `HotRegions` and in part in `Placement`. None was provoked, since the machine's load makes utilisation meaningless.
- No worker was killed or paused, and no halo ran out of memory on purpose.
- Rasters were in no join, and no two nearest shapes were made to tie on the globe.
- No chunk had the 2 million points at which a segment gets several rollups. Nothing showed how often a shape came as a box, or a rim carried its indexes.
