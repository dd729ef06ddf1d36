# The map drew a long border beside its vertices

**Found by** an independent test of the latest fixes to the console.

**How it showed.** A line that is straight in degrees lay 4 km off.

**Cause.** It was simplified to its ends, and drawn straight in Web Mercator.

**Fix.** `MapTile.project` divides each edge that meets the tile.

**Test.** `MapTilesTest.testEdgeInDegreesIsDrawnWhereItRuns` failed without the fix.

**Cost.** Tiles have a few more vertices.
