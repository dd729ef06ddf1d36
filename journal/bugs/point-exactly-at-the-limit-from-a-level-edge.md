# A point exactly at the limit of ST_DWithin was lost

**Shown by** `point-exactly-at-the-limit-from-a-level-edge`: 7.000000000000001 for 7.

**Found by** the review of 2ac506ec.

**Cause.** JTS's distance to an edge rounds twice.

**Fix.** Every planar distance is correctly rounded (`RoundedDistance`), in the function and in joins. PostGIS's formula would mend level
edges only.

**Test.** `ExactAnswersTest`, whose `RationalReferee` shares no code with the engine;
`IrregularShapesTest.aPointExactlyAtTheLimitIsWithinIt`.

**Cost.** Distances may change in their last bit. Speed not measured.

**Attacked.** Somebody else tried coordinates beyond 1e100, which had been left to JTS: 260 cells for 288 were within 1.2 of a window that reaches 1e308.
`VastDistance` now measures those, by nested loops that are slow for two large shapes (`ExtremeShapesTest`).
