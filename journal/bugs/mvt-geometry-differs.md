# ST_AsMVTGeom moved corners and lost slivers

**Found by** the list of known faults of 7e613a31.

**How it showed.** Of 3,000 random polygons near a tile's edge, 1,026 had PostGIS's vertices, and 127 that PostGIS keeps were lost.

**Cause.** Geoquilt intersected with the frame and rounded the new corners. PostGIS's answers show that it cuts each ring exactly, and then truncates them.

**Fix.** `TileGeometry` does the same, and drops the vertices that then lie on an edge. Now 2,780 agree, and 2 are lost. Truncating after each side of the frame was tried first, and gave 2,224.

**Test.** The five cases of `VectorTilesAgainstPostgisTest.testClippedCornersAndSliversHaveTheSameVertices` failed without the fix.

**Cost.** None.

**Second fix.** Parts under a unit wide still differed: 211 of 1,500 small polygons, half of them valid. PostGIS snap-rounds every polygon, where Geoquilt did so only for those that were clipped or invalid, and its pixels have all four sides.
`HotPixels` does the same before anything else. After a clip it first drops the vertices along straight edges. Now 35 of 1,000 differ. `testPartUnderAUnitWideHasTheSameVertices` failed without it. Each polygon now costs a search for crossings, which was not timed.

**Third fix.** Rings that cross or touch once they are rounded still differed. This page had guessed that it would take a copy of the sweep of PostGIS's clipper, Wagyu. It took eight rules, each found from the smallest inputs that still differed.
These are the differences in 7,000 polygons of seven kinds in a tile of 40 units, as each rule was added:

| rule | in their area | only in vertices |
|---|--:|--:|
| before | 808 | 574 |
| A filled area whose vertices are whole is not rounded again | 414 | 667 |
| Spikes are dropped before the pixels are found | 106 | 746 |
| The vertices at which an edge was bent stay | 106 | 0 |
| A ring is cut on the x axis first, by interpolating from each edge's start | 81 | 0 |
| Doubled edges cancel before the faces are found | 77 | 0 |
| An edge passes its pixels row by row | 35 | 0 |
| A pixel lacks its greatest corner if edges cross there | 0 | 0 |

The eighth showed only in the buffer: a crossing on a horizontal edge is rounded away from zero, and any other upwards. Rounding all away from zero was tried, and raised the differences from 37 to 218.
**The fifth was worse than a sliver.** The point that stood for a face could lie on a collapsed spike within it, and the whole face was then dropped.

Of 45,000 further polygons, with holes, parts, buffers and up to 300 vertices, 44,998 have PostGIS 3.3's vertices. Some of them had served to find the last rules.
`testTangledRingsHaveTheSameVertices` and `testFaceWithACollapsedSpikeIsKept` failed without the fix, and `testRingThatCrossesItselfHasTheSameVertices` had been expected to.

**Left.** The other two have a spike that leaves the frame and returns to the same vertex. PostGIS gives each two answers, depending on where its ring begins, and ours is one of them. `ShapesWithoutOneAnswerTest` asserts that. A point beside an empty polygon is still kept.
