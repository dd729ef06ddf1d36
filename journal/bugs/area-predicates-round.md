# Area predicates were wrong on decimal coordinates

**Shown by** `area-contains-what-lies-outside` and `area-predicates-round`.

**Found by** the review of 2ac506ec.

**Cause.** RelateNG rounds crossings, and takes one that rounds to a vertex for that vertex.

**Fix.** RelateNG is asked only if the edges of the two shapes keep clear of each other. All else is decided from the exact `Arrangement`,
as `ST_Relate` is. `RingTouches` is no longer needed.

**Test.** `ExactAnswersTest`. The random queries' reference is now the `RationalReferee`, and the sweep's excuses for lines that are not
simple are single calls in `examined_differences.txt`.

**Cost.** Predicates of shapes whose edges meet are slower. In CPU time for one call, best of three runs on a busy machine:

| shapes | before | now |
|---|--:|--:|
| two of 17 vertices that cross | 24 µs | 59 µs |
| a small one inside one of 200 vertices | 10 µs | 13 µs |
| a small one inside one of 50,000 | 17 µs | 52 µs |
| a small one across the edge of that | 75 µs | 1.3 ms |
| two of 50,000 that cross | 3.5 ms | 340 ms |

Joins settle most pairs of a stored giant and a small shape without the function, by `AreaRelation`.

**Attacked.** Somebody else joined 100 squares of 10,000 vertices by `ST_Touches`. On a busy machine that ran into a limit of 100 s, where PostGIS
took 17 s: the ray from each edge met every level edge that it ran along. Rays now search only the others. A predicate also stops once boxes or an overlap decide it.
For one pair of them, RelateNG took 19 ms of CPU for neighbours and 25 ms for equal shapes, the first fix 255 and 528 ms, and this 86 to 121 and 24 ms.
Neighbours with a wavy border take 3 to 13 times what they did. No test bounds those times.
A polygon that is collapsed to a line covered its ring in a search but not row by row, and one that is collapsed to a point contained it only
row by row; both are mended (`ExtremeShapesTest`).
