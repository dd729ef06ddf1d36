# Small differences from PostGIS's shapes

**Found by** the list of known faults of 7e613a31.

**How it showed.** On a grid of 0.1, `ST_ReducePrecision` rounded 262 of 601 multiples of 0.05 differently. A line from 0 to -0 was closed.

**Cause.** JTS was given the grid's inverse to multiply by, where GEOS divides by the grid. PostGIS compares the bytes of a line's ends.

**Fix.** Both follow PostGIS, and so does `ST_Boundary`. On five grids, all 601 values now agree.

**Test.** The three cases of `SmallDifferencesTest.testHalvesAndNegativeZeros` failed without the fix.

**Cost.** None.

**Left on purpose.** These were judged, and not attempted. [Offset curves](offset-curve-differs.md) were mended later. PostGIS 3.3 denies that a geography covers itself. To follow it, or to refuse, would lose right answers.
Where an overlay's inputs give a place two heights, neither is more right. Of 790 small random overlays, two differed in a height, and both guessed it for a flat input.
A refusal would stop the ordinary clipping of shapes with heights. `ExtremeShapesTest.testOverlayGuessesAMissingHeightAsPostgisDoes` is expected to fail.
`ST_RemoveRepeatedPoints` shares its test with `ST_SnapToGrid`, whose rounding makes a -0 that must equal 0.
