# Area predicates were wrong on decimal coordinates

**Shown by** `area-contains-what-lies-outside` and `area-predicates-round`.

**Cause.** RelateNG rounds crossings, and takes one that rounds to a vertex for that vertex.

**Fix.** RelateNG is asked only if the edges of the two shapes keep clear of each other. All else is decided from the exact `Arrangement`,
as `ST_Relate` is. `RingTouches` is no longer needed.

**Test.** `ExactAnswersTest`. The random queries' reference is now the `RationalReferee`, and the sweep's excuses for lines that are not
simple are single calls in `examined_differences.txt`.

**Cost.** Predicates of shapes whose edges meet are slower; not measured.
