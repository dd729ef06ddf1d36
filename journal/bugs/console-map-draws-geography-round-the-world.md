# The map drew a geography in the plane

**Found by** an independent test of the latest fixes to the console.

**How it showed.** A zone around Fiji lay over Africa, and a flight missed its great circle.

**Cause.** It was cast to a geometry.

**Fix.** `MapTracer` follows great circles, for tables and results.

**Test.** `MapTilesTest.testGeographyFollowsGreatCircles` and `ConsoleTest.testGeographyInAResultFollowsGreatCircles` failed without the fix.

**Cost.** If any shape crosses the date line, each tile reads the whole table.
