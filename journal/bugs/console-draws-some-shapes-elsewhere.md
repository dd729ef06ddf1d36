# The console drew two kinds of shape in the wrong place

**Found by** an independent test of [the fixes of the map](console-map-omits-more-rows.md). Releases 0.3 and 0.4 have both faults.

**How it showed.** A query's result drew a long edge of a projected geometry 279 km from its course, and one in degrees by 0.3% of its length. Where the map shows density, a geography across the date line was at longitude 0.

**Cause.** The page joins vertices by lines that are straight in Web Mercator. `JsonRows.drawable` followed edges in two special cases only: for a geography, and across the date line. `TileRenderer.density` took the planar centroid of a geography.

**Fix.** `ResultShape` has one rule for all shapes: every edge is followed into degrees, and then divided until it is straight in Web Mercator too, within 1/16,384 of the shape's size. Density counts a geography at its centroid on the sphere.

**Cost.** A long edge gets up to a few hundred vertices, so a result of such shapes reaches the console's 32 MiB sooner. Parcels get none. It was not timed.

**Test.** `ConsoleTest.testResultDrawsALongEdgeWhereItRuns` and `MapTilesTest.testDenseGeographyIsCountedAtTheDateLine` failed before the fix. They replace the two programs in `faults/cases`.
