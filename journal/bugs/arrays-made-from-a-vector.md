# An array that is made from `indkey` can start at 1 (open)

**Shown by** No case; found by the tester of the fixes, as `arrays-made-from-a-vector`. `indkey::int2[]` counts from 0 in PostgreSQL. Here it counted from 1 once it was a subquery's column, as still do `indkey || x` and the binary form of `indkey`.

**Cause** No array has a lower bound. `ZeroBasedArrays` tells one that starts at 0 by its type, or by the cast in the same expression.

**Tried** `VectorCasts` follows a column back to the cast, which mends subscripts and bounds for a subquery in `FROM`, a `WITH` query and a view. It does not follow the result of `LATERAL` or of a subquery in an expression.
It cannot tell the rest: the bounds of `||`, `CASE` or a `UNION` can differ from row to row, and a table stores none. Nor are they printed. A whole fix needs bounds in the values of arrays, and was not tried.

**Test** `SmallAnswersTest.anArrayKeepsTheBoundsOfAVector`; and `soDoesALongerOne`, which is expected to fail.

**Attacked** Not yet, by anyone but the author.

**Attacked** by a tester who did not write the fix, at 5926286a. About 25 statements with casts, joins, groups, windows and ordinary arrays showed no regression, and only a cast by way of `text` still counts from 1.
