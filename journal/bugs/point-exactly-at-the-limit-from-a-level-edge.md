# A point exactly at the limit of ST_DWithin was lost

**Shown by** `point-exactly-at-the-limit-from-a-level-edge`: 7.000000000000001 for 7.

**Cause.** JTS's distance to an edge rounds twice.

**Fix.** Every planar distance is correctly rounded (`RoundedDistance`), in the function and in joins. PostGIS's formula would mend level
edges only. Coordinates beyond 1e100 are still left to JTS.

**Test.** `ExactAnswersTest`, whose `RationalReferee` shares no code with the engine;
`IrregularShapesTest.aPointExactlyAtTheLimitIsWithinIt`.

**Cost.** Distances may change in their last bit. Speed not measured.
