# Area predicates were wrong on decimal coordinates

**Shown by** `area-contains-what-lies-outside` and `area-predicates-round`.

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
