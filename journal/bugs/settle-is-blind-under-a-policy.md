# `settle` succeeded for a role that could not see the tiles

**Found by** an independent test of the operator's tools.

**How it showed.** A script for restarts logged in as a reader. Once any table had row security, `settle` and `status` exited with 0 while a worker was down. The script stopped a second worker, and loads failed.

**Cause.** Such a role gets no rows of `system.tiles`, since tiles tell where hidden rows lie. `Settling` asked only for rows that show trouble, and took none for health.

**Fix.** Missing is never empty here either. A role from which the tiles are hidden is told so at once, and both commands exit with 1.

**Cost.** Such a script needs a role that can read all rows. Showing a reader the health of tiles without their places would be kinder, and was not built.

**Test.** `TileHealthTest.testRoleThatSeesNoTilesIsNotToldThatAllIsWell` failed without the fix.
