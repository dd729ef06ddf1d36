# Two small calls of H3 were refused

**Found by** an independent test of outside formats.

**How it showed.** `h3_polygon_to_cells` gave 54000 for a small polygon across the antimeridian. `h3_uncompact_cells` needed a resolution.

**Cause.** The guard took the polygon to be 360 degrees wide, and the short form was missing.

**Fix.** The guard measures across the antimeridian as the library does. The resolution is by default one finer than the finest cell.

**Test.** Two cases of `H3CellsTest.testValue` failed without the fix.

**Cost.** None.
