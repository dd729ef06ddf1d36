# Predicates: negative zero, SRIDs and an exact matrix

Release 0.1 passed 120,000 random queries and still lost pairs. The random shapes had no -0, Z or M, all had
one SRID, and the reference was RelateNG, which is also what the engine ran.

## Negative zero

JTS's `Coordinate` says that -0 equals 0, and hashes the two apart. RelateNG, OverlayNG, `IsSimpleOp` and the
convex hull all keep nodes in hash maps. Our own grid, boxes, point trees and float keys were right already.

| option | why not, or why |
|---|---|
| Turn -0 into 0 on input | PostGIS returns the bits, and its `=` tells the two apart. Old segments would stay wrong. |
| Copy the shapes before each call of JTS | Dozens of places, and the next function would forget. |
| A `Coordinate` with a better hash | JTS makes plain copies of it. |
| **Clear the sign where JTS reads a vertex** (`PackedVertices`) | One place. The ordinates keep their bits, so nothing stored changes. |

A table that release 0.1 wrote gave 78 of 156 pairs for `ST_Touches`, and now gives all, with the same bytes.

Two guesses were wrong. Not every shape is made by our factory: GeoJSON's reader has its own, which a test
caught. And `ST_StartPoint(g) = p` became false, since functions that copy vertices read them as JTS does; they now use
`Shapes.verticesAsGiven`.

The same mistake was in SQL. A correlated subquery is run once for each distinct outer value, and 0 and -0, or 1.0
and 1.00, were one value. Such values now travel as text.

With `Disguise` put into release 0.1's tests, `RandomJoinsTest` fails on -0 alone, and on Z and M alone.
`RandomSqlTest` fails 19 of its 200 queries on Z and M. Its four default seeds do not catch -0.

## Mixed SRIDs

The predicate raised the error, but only for pairs whose boxes met, and degrees lie far from metres.

- Comparing declared types in the planner misses untyped columns and computed shapes.
- Comparing the catalog's lists of SRIDs fails good queries: they also name rows that are filtered out, or that
  `UPDATE ... ST_Transform` replaced.
- Nested loops whenever in doubt would make that updated table quadratic.

So each batch of probes is checked against the partner's SRIDs (`SridCheck`), from the segment's header if it is stored.
Only if the catalog lists two for a partner are its rows counted, once a query (`SridCensus`). That replaced the
special cases in three searches. `ST_Equals` can run as a hash join, which gets a branch that only checks.

A review found joins that release 0.1 and PostGIS answer, and that this refused. Two kinds are mended: a row that a left join's `ON` rules out by
itself is not checked, and a join that says `ST_SRID(a.g) = ST_SRID(b.g)` is searched by boxes. Excusing every join with an equality would make
`a.year = b.year AND ST_Intersects(...)` silently empty again, so `a.id = b.id` on a column of several SRIDs still fails.

## ST_Relate and collections

RelateNG 1.20 skips the far lines of a multi-line once it has seen any end outside the other shape, even if that end
was a joint. Only `ST_Relate` could show it. A first fix looked for such ends afterwards.

Then JTS's own cases, run as joins, left 1,206 answers that differed from PostGIS's, and nothing said who was right.
`conformance/exact.py` does, in fractions. PostGIS was wrong in most, but we were in 128: inside collections, and where
edges nearly coincide. `Arrangement` is the same idea with an index, and the first fix went. Against it, on 150,000 small
random pairs of which some vertices are one double off the lattice, RelateNG gave:

| pair | pairs | wrong matrix | wrong named predicate | threw | µs, `Arrangement` | µs, RelateNG |
|---|---|---|---|---|---|---|
| with a collection | 28,894 | 438 | 24 | 19 | 21 to 124 | 2 to 25 |
| two lines | 7,192 | 133 | 62 | 0 | 33 | 7 |
| area and line | 33,603 | 463 | 39 | 0 | 34 | 9 |
| two areas | 38,516 | 312 | 31 | 0 | 39 | 10 |
| the rest, with points | 41,795 | 27 | 0 | 0 | 1 to 13 | 1 to 3 |

The times are from a busy machine. Exactly on the lattice, named predicates were wrong only with collections.

`Arrangement` now gives every matrix, and the named predicates of collections and of two lines. An area with an area
or a line stays with RelateNG, which is four times as fast, stops early, and is what "exact" has been defined by.
**So those can still be wrong where a vertex is within rounding of an edge.**

## sqlsmith

Reading PostGIS's whole catalog, it mostly calls functions that we lack, so it gets a catalog of what we have. It found:

- A plan that was not done after eight minutes, and ignored its timeout. `Distribution` placed both sides of a join again
  after exchanging them, which doubled with each level.
- A row with a NULL distance that became a candidate, because the empty box meets the unbounded one.
- Subqueries that capture `json`, which has no equality; `_int4` as a type's name; casts of integers to `"char"`.

Our runner hid some differences at first: it took the limits that it had raised for limits that leave the rows open.
Eight of the 100,000 statements were judged again, and all were the order of geometries. Release 0.1's column was not, and
four of its undetermined statements may be differences.
