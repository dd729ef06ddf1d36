# ST_AsMVTGeom moved corners and lost slivers

**Found by** the list of known faults of 7e613a31.

**How it showed.** Of 3,000 random polygons near a tile's edge, 1,026 had PostGIS's vertices, and 127 that PostGIS keeps were lost.

**Cause.** Geoquilt intersected with the frame and rounded the new corners. PostGIS's answers show that it cuts each ring exactly, and then truncates them.

**Fix.** `TileGeometry` does the same, and drops the vertices that then lie on an edge. Now 2,780 agree, and 2 are lost. Truncating after each side of the frame was tried first, and gave 2,224.

**Test.** The five cases of `VectorTilesAgainstPostgisTest.testClippedCornersAndSliversHaveTheSameVertices` failed without the fix.

**Cost.** None.

**Second fix.** Parts under a unit wide still differed: 211 of 1,500 small polygons, half of them valid. PostGIS snap-rounds every polygon, where Geoquilt did so only for those that were clipped or invalid, and its pixels have all four sides.
`HotPixels` does the same before anything else. After a clip it first drops the vertices along straight edges. Now 35 of 1,000 differ. `testPartUnderAUnitWideHasTheSameVertices` failed without it. Each polygon now costs a search for crossings, which was not timed.

**Left.** In the examples that were read, the rest have rings that cross or touch themselves once they are rounded, and the two libraries join the pieces differently. PostGIS 3.3 and 3.6 agree on them, so the bug stays open, and `testRingThatCrossesItselfHasTheSameVertices` is expected to fail.
A point beside an empty polygon is still kept.

**How large the rest is.** Of 3,000 polygons, most of them a few units wide, 338 differ: 96 only in vertices along straight edges, and 69 of the 2,252 valid ones in their area. No difference holds a circle with a radius of one unit.
PostGIS gave each of them one answer wherever its ring began, so this is a true difference. To remove it would take a copy of the sweep of PostGIS's clipper, Wagyu, with the order in which it meets crossings. That was not tried, and the manual states the tolerance.
