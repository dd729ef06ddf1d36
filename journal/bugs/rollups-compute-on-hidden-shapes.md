# A rollup's build ran a user's expressions on hidden shapes

**How it showed.** A policy hid one area, whose `code` was 359. A reader repeated this query with a timeout of 3 s:

    SELECT sum(length(md5(repeat('x', CASE WHEN p.code + s.n * 0 = 359 THEN 3000000 + s.id ELSE 1 END))))
    FROM sightings s JOIN areas p ON ST_Intersects(s.g, p.g) WHERE p.id > -1;

The seventh run failed with 57014. With 358 or 360, all 30 runs answered, and so did all of release 0.4's. An expression of the point alone would tell in the same way which points lie in a hidden shape. No release had this fault.

**Cause.** The cells left out the whole filter of the pivot, with its policy, and each task dropped the hidden shapes afterwards. The build swallowed errors and counted nothing, but nobody had thought of its time, which the user chooses.

**Fix.** The cells keep the pivot's policy, as they keep the scanned table's. Roles with different policies on that table no longer share rollups.

Deleted rows of the pivot were in the cells too, and a newer role may not read those. A rollup now [knows which shapes it has](../aged-workers.md#rollups-follow-shapes-and-not-segments), and a build reads only those that its own snapshot sees. That leak was shown by the tests alone: in the one trial with a timeout, the query did not fail.

**An earlier fix** kept deleted shapes in the cells if no expression made an object or read a shape. Arithmetic still ran on them.

**Tests.** `RollupTest.testBuildComputesNothingOfHiddenShapes`, `testBuildMakesNoTextOfDeletedShapes` and `testBuildComputesNothingOfDeletedShapes` divide by a value that is 0 only in such a row, and expect a rollup. Each failed before its fix, and their control passed.

**Left.** A rollup still computes on scanned rows that were deleted after its build, to correct or extend it, and a lifted filter runs on their values. A query with the very same expressions and policies has read those rows before. That was not tried with a timeout.
