# Runs of the outside suites

Other projects' test suites, run beside PostgreSQL 15 with PostGIS 3.3.2. The suites stay in checkouts
outside this repository. Their expected output is not used: the real server's answer is.

[`conformance/run`](../conformance/run) splits a script as psql would, and sends each statement to both
systems. A statement takes effect in both or in neither, so the two always hold the same tables.

| class | meaning |
|---|---|
| equal | The same rows, in the same order as far as `ORDER BY` fixes it, within the [tolerances](../docs/sql.md#tolerances). |
| rejected by both | An error in both: the suite meant one, or the statement needs something that was refused. |
| refused | An error in Geoquilt alone, counted by SQLSTATE. |
| undetermined | Other rows, where no answer is fixed: `EXPLAIN`, catalogs, the clock, `random()`, a `LIMIT` among ties, cursors. |
| other heading | The same rows, with another column name or type. |
| answered | Rows, where PostGIS raises an error. |
| internal error | XX000, a Java exception's text, or a lost connection. |
| silently different | Other rows. |

## PostgreSQL's regress

All 41,439 statements of PostgreSQL 15's `parallel_schedule`, on three workers. In the shared tables, `name`, `point` and
`path` columns become `text` in both systems. [The journal](outside-suites.md) tells what else was compared.

| statements | 0.1 | 2ac506e | 0.2 |
|---|---|---|---|
| equal | 13,083 | 13,211 | 13,375 |
| rejected by both | 17,309 | 17,358 | 17,421 |
| refused | 9,597 | 9,542 | 9,419 |
| ... with 0A000 | 5,579 | 6,458 | 6,329 |
| ... with 42601 | 426 | 1 | 1 |
| ... for a function, catalog, column, type or setting that "does not exist" | 3,148 | 2,724 | 2,726 |
| undetermined | 799 | 803 | 778 |
| other heading | 15 | 18 | 17 |
| answered, where PostGIS raises an error | 553 | 487 | 411 |
| internal error | 2 | 0 | **0** |
| silently different | 81 | 20 | **18** |

The last two columns are of the suite's release 15.19; "0.2" is a build from just before fc9996e. Its 18 are among the 20. Newly refused are
`COMMENT ON DATABASE`, `TZ` in `to_char` outside UTC, and four comparisons, outside UTC, with times at the ends of their range.

Most of the undetermined are `EXPLAIN`; the others include catalogs that [show less](../docs/clients.md) than PostgreSQL's. Of the
answered, 81 read or change rows, and the rest are commands such as `REINDEX`. The runner calls an answer different
unless it can see that SQL leaves it open. These remain:

| | where | why |
|---|---|---|
| 13 | `window` (8), `inherit` (2), `groupingsets`, `tsrf`, `cluster` | Either answer is right: ties in a window's order, under `DISTINCT ON` or in a sort by an expression; `LIMIT` or `lag` without an order. |
| 4 | `copy2` (2), `identity`, `sequence` | Greater [serial numbers](../docs/sql.md#known-differences). |
| 1 | `returning` | A smaller one: an `INSERT` that Geoquilt refused, and PostgreSQL rolled back, moved only PostgreSQL's sequence. |

## PostGIS's regress/core

The 6,133 statements of PostGIS 3.3.2's `regress/core`, on three workers. Left out are the three `interrupt` scripts, which are about
timing; `concave_hull_hard`, in which PostGIS itself ran for minutes and ignored its timeout; and the files that others only include.
The last two columns have one statement fewer; their checkout lacked `big_polygon.wkb`.

| statements | 0.1 | 2ac506e | 0.2 |
|---|---|---|---|
| equal | 2,379 | 2,442 | 2,446 |
| rejected by both | 1,240 | 1,245 | 1,245 |
| refused | 2,454 | 2,429 | 2,429 |
| ... with 0A000: GML, MVT, curves and other things that we lack | 1,389 | 1,412 | 1,393 |
| ... with 42883; 554 are `ST_Relate` with a boundary rule, 176 `postgis_type_name` | 953 | 953 | 972 |
| undetermined | 4 | 4 | 0 |
| other heading | 1 | 0 | 0 |
| answered, where PostGIS raises an error | 10 | 4 | 4 |
| internal error | 2 | 0 | **0** |
| silently different | 43 | 8 | **8** |

Since that count, `ST_Relate` with a rule and the other missing signatures of `ST_` functions get 0A000.
The answered are an SRID that `spatial_ref_sys` lacks in `ST_AsGeoJSON` (2), a NULL tolerance, and an ambiguous literal. These remain different:

| | where | why |
|---|---|---|
| 5 | `delaunaytriangles` (4), `polygonize` | The same polygons, in another order or with rings that start elsewhere. |
| 2 | `knn_recheck` | Two neighbours are equally far from a point. Both systems' distances to them differ by under a nanometre, in opposite directions. |
| 1 | `tickets` | `ST_DWithin(a, b, 2000)`, where `ST_Project` has put `b` 2,000 m from `a`. The last bits of `b` decide. |

## JTS's cases

[`conformance/jts`](../conformance/jts) stores the 1,109 distinct pairs of shapes in JTS 1.20's XML cases on five workers, and
joins them by eleven predicates, `ST_DWithin`, `&&` and `ST_Relate`, both ways round. Each join takes 25 cases, so it also
meets pairs from different cases. Where the systems differ, a [referee](../conformance/exact.py) in rational arithmetic decides.
In runs of 2ac506e and 7d0f4b7, PostGIS failed on 36 answers fewer; none was silently different there either. The checkout lacked two large files of overlays.

| answers | the cases' pairs, 0.1 | 0.2 | other pairs, 0.1 | 0.2 |
|---|---|---|---|---|
| equal | 30,779 | 30,803 | 736,656 | 736,655 |
| refused: one case has a shape that cannot be stored | 28 | 28 | | |
| internal error | 0 | 0 | 0 | 0 |
| **silently different** | 24 | **0** | 104 | **0** |
| different, and the referee agrees with Geoquilt | 100 | 100 | 958 | 1,043 |
| different, for a line of no length, which is not valid | 2 | 2 | 48 | 48 |
| answered, where PostGIS raises an error | 119 | 119 | 2,778 | 2,798 |

## sqlsmith

[`conformance/smith`](../conformance/smith) has Debian's sqlsmith write about four small tables, with the functions and
operators that the cluster has, so each release gets other statements. It fixes the order of subqueries and lifts limits,
so that answers can be compared. Each statement has 3 s; one that is unanswered after 30 s is an internal error. Seed 4:

| statements | 0.1 | 0.2 (117648a) |
|---|---|---|
| all | 10,000 | 100,000 |
| equal | 6,697 | 72,993 |
| refused | 2,408 | 18,076 |
| **internal error** | 2 | **0** |
| **silently different** | 1 | **2** |
| different only because geometries then sorted by their bytes | 3 | 31 |
| other heading | 9 | 54 |
| answered | 270 | 3,108 |
| undetermined | 99 | 1,064 |
| rejected by both | 511 | 4,672 |

Of the two, one is a tie in `ST_LongestLine`, and the other the sine of a standard deviation of four billion, which magnifies
its last bit. Of the refusals, 16,259 are `MERGE`, `RETURNING`, or a `RIGHT JOIN` that is lateral or has a subquery in `ON`;
295 are plans that grow too large, and 18 are timeouts.

## Release 0.3

These runs are of af683791, with the same releases of the suites. JTS's checkout had all its cases this time, and sqlsmith had the seed 5. No suite gave an internal error.

| suite | statements | equal | refused | rejected by both | answered | undetermined | other heading | silently different |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| PostgreSQL's `regress` | 41,439 | 15,332 | 8,085 | 16,914 | 186 | 854 | 14 | 54 |
| PostGIS's `regress/core` | 6,139 | 2,783 | 2,343 | 964 | 16 | 0 | 0 | 33 |
| JTS, the cases' pairs | 83,972 | 83,733 | 0 | | 119 | | | 2 |
| JTS, other pairs | 2,014,656 | 2,010,763 | | | 2,804 | | | 0 |
| sqlsmith | 20,000 | 15,255 | 2,923 | 910 | 632 | 264 | 12 | 4 |

Of JTS's other answers, the referee agreed with Geoquilt on 1,155, and 52 are of invalid shapes. The two different ones are one pair that has more vertices than the referee takes. Run on it alone, the referee agreed with Geoquilt.

The runs found three bugs. Each is mended and has a test, but the suites were not run again afterwards.

- `RESET SESSION AUTHORIZATION` and `SET SESSION AUTHORIZATION DEFAULT` left a `SET ROLE` in force. Pools send them to clean a connection.
- `RETURNING public.t.id` failed with 42P01, in 239 of sqlsmith's statements.
- `ST_ClusterKMeans` gave NULL for a NULL or empty shape, where PostGIS gives -1.

| different | where | why |
|--:|---|---|
| 16 | `rowsecurity` | By reading, the first bug: the two sessions went on in different roles. |
| 15 | `window` (8), `inherit` (2) and five others | SQL leaves the order open. |
| 10 | `tid`, `tuplesort` | `ctid` is a row's id here, and not its place. |
| 8 | `constraints`, `copy2`, `identity`, `returning`, `sequence` | A stored value moves its sequence past it. |
| 3 | `transactions` | In PostgreSQL, a volatile function sees the rows that its own `UPDATE` has changed so far. Here it is inlined, and sees none. |
| 2 | `prepare`, `sequence` | There is no database `postgres`, and `log_cnt` means nothing here. |
| 3 | PostGIS's `cluster` | The third bug. |
| 9 | `regress_brin_index`, `regress_index`, `tickets` | `ST_GeneratePoints` draws other points for a seed. |
| 8 | as in 0.2 | See above. |
| 7 | `estimatedextent` | `ST_EstimatedExtent` is always NULL. |
| 6 | `mvt` | Three rings start elsewhere, and one clipped corner differs. Geoquilt drops a sliver that is under one unit wide, and keeps the point beside an empty polygon. |
| 4 | sqlsmith | Two standard deviations are 0 here, and look like rounding errors there. One Voronoi ring starts elsewhere, and one statement draws random points. |

dbt-postgres and Grafana could not be installed, so their queries are still only replayed.

## PostGIS's suite before release 0.4

At 443525f8, on three workers, `regress/core` had 6,132 statements. Of those, 2,782 were equal, 2,342 refused, 975 rejected by both, 4 answered and 29 silently different. None gave an internal error.
The differences in `cluster`, and the sliver and the corner in `mvt`, are gone.

| different | where | why |
|--:|---|---|
| 9 | `regress_brin_index`, `regress_index`, `tickets` | `ST_GeneratePoints` draws other points for a seed. |
| 8 | `estimatedextent` | The estimate needs no `ANALYZE` (1) and is not widened (2). After a table was emptied it is NULL, where PostGIS keeps its old statistics (5). |
| 8 | `delaunaytriangles` (4), `mvt` (3), `polygonize` | The polygons are the same, in another order or with rings that start elsewhere. |
| 3 | `knn_recheck` (2), `tickets` | The last bits of a distance decide, as in 0.2. |
| 1 | `mvt` | Geoquilt keeps the point beside an empty polygon. |
