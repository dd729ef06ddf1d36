# A rollup's build ran a user's expressions on hidden shapes

**How it showed.** A policy hid one area, whose `code` was 359. A reader repeated this query with a timeout of 3 s:

    SELECT sum(length(md5(repeat('x', CASE WHEN p.code + s.n * 0 = 359 THEN 3000000 + s.id ELSE 1 END))))
    FROM sightings s JOIN areas p ON ST_Intersects(s.g, p.g) WHERE p.id > -1;

The seventh run failed with 57014. With 358 or 360, all 30 runs answered, and so did all of release 0.4's. An expression of the point alone would tell in the same way which points lie in a hidden shape. No release had this fault.

**Cause.** The cells left out the whole filter of the pivot, with its policy, and each task dropped the hidden shapes afterwards. The build swallowed errors and counted nothing, but nobody had thought of its time, which the user chooses.

**Fix.** The cells keep the pivot's policy, as they keep the scanned table's. Roles with different policies on that table no longer share rollups.

Deleted rows of the pivot were in the cells too, and a newer role may not read those. They now stay there only if no expression of the cells makes an object or reads a shape. Otherwise a deletion changes the rollup's key, as one in any other side does. That leak was shown by the test alone: in the one trial with a timeout, the query did not fail.

**Not chosen.** A rollup could leave out the shapes that were deleted when it was built, and serve only snapshots that lack them all. That needs no judgement of expressions, but two snapshots that take turns would discard each other's rollups.

**Tests.** `RollupTest.testBuildComputesNothingOfHiddenShapes` and `testBuildMakesNoTextOfDeletedShapes` divide by a value that is 0 only in such a row, and expect a rollup. Both failed before the fix, and their control passed.

**Left.** Arithmetic and comparisons still run on a pivot's deleted rows, and a lifted filter on the values of rows that were deleted after the build. Neither was tried with a timeout.
