# ST_AsMVTGeom moved corners and lost slivers

**Found by** the list of known faults of 7e613a31.

**How it showed.** Of 3,000 random polygons near a tile's edge, 1,026 had PostGIS's vertices, and 127 that PostGIS keeps were lost.

**Cause.** Geoquilt intersected with the frame and rounded the new corners. PostGIS's answers show that it cuts each ring exactly, and then truncates them.

**Fix.** `TileGeometry` does the same, and drops the vertices that then lie on an edge. Now 2,780 agree, and 2 are lost. Truncating after each side of the frame was tried first, and gave 2,224.

**Test.** The five cases of `VectorTilesAgainstPostgisTest.testClippedCornersAndSliversHaveTheSameVertices` failed without the fix.

**Cost.** None.

**Left.** Nearly all other differences are in invalid polygons, or in parts under a unit wide, which two libraries snap differently. A point beside an empty polygon is still kept.
To match them would take a copy of PostGIS's clipping library, and a refusal would fail ordinary tiles. `VectorTilesAgainstPostgisTest.testPartUnderAUnitWideHasTheSameVertices` is expected to fail.
