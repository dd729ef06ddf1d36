# System tables and errors told of hidden rows

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** `system.loads` gave a bound reader the rows of every load. While a worker was down, an error named a tile, whose size tells how dense the rows are.

**Cause.** Neither asked `Disclosure`.

**Fix.** A role that may not see the layout gets the counts only of its own labelled loads, and of those into tables that it reads in full. A load without a label records neither user nor tables, so its count is hidden. Its errors name no tile.
The manual also warned that an error could name a hidden row's SRID. About thirty joins, with one hidden system or with several, gave no such error. `SridResolution` and the check for an empty side prevent it.

**Test.** `HiddenCountsTest.testLoadsHideTheRowsOfOthersFromABoundReader` and `HiddenTilesTest` failed without the fix. The tests of SRIDs never failed.

**Cost.** Only an administrator, or a reader whom no policy binds, learns from an error which workers to restart.
