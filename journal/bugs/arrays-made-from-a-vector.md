# An array that is made from `indkey` can start at 1 (open)

**Shown by** No case; found by the tester of the fixes, as `arrays-made-from-a-vector`. `indkey::int2[]` counts from 0 in PostgreSQL. Here it counts from 1 once it is a subquery's column, as do `indkey || x` and the binary form of `indkey`.

**Cause** No array has a lower bound. `ZeroBasedArrays` tells one that starts at 0 by its type, or by the cast in the same expression.

**Tried** Nothing yet. A whole fix needs bounds in the values of arrays. To refuse such a column would fail the queries that only search or unnest it, which are answered rightly.

**Test** `SmallAnswersTest.anArrayKeepsTheBoundsOfAVector`, which is expected to fail.

**Attacked** by a tester who did not write the fix, at 49aeada9. Not attacked, since it is an open bug with no fix.
