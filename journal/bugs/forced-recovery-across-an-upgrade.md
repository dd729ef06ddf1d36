# A forced recovery from before an upgrade lost a whole table

**Mended.** An independent test of operations found it at 7e613a31. One coordinator died as an upgrade from release 0.2 began. A later load was merged with a table's old rows, and a recovery was then forced from that coordinator. Only the load should have been lost, but the whole table gave 58000.

**Cause.** The upgrade commits all earlier parts as one new change. The recovery gave that change up, and the upgrade ran again and named the old parts, whose files the merge had deleted.
The absent coordinator's version was pinned, but a version of release 0.2 names parts and not changes, and neither merges nor garbage collection looked at those.

**Fix.** Garbage collection spares the parts that a pinned version of an earlier format names. A merge leaves the files of loads that were there at the worker's start to garbage collection, since every upgrade comes with a start.
Giving the upgrade's change the last old version was considered. A copy that was older still would then have cut that layer to an empty one, and the table would have read as empty.

**Test.** `LateDiscardTest.testMergedPartStaysWhileAVersionFromBeforeTheUpgradeNamesIt`. Without the fix, the old version was not held after the merge.

**Cost.** While such a coordinator is away, old rows that have been merged take their space twice. Otherwise those files go at the next collection instead of at once.
