# A projected result across the date line was drawn round the world

**Found by** the work on [the map's tiles](console-map-omits-more-rows.md).

**How it showed.** A short line in EPSG:3832 ran from 179.9 to -179.9 through Greenwich.

**Cause.** Only its vertices were transformed.

**Fix.** A result that spans over half the longitudes is traced as the rows of a tile are.

**Test.** `ConsoleTest.testProjectedResultCrossesTheDateLineTheShortWay` failed without the fix.

**Cost.** Such a shape has more vertices on the page.
