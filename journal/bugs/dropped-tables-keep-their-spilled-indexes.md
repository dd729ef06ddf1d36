# Spilled join indexes outlived their tables

**Shown by** `dropped-tables-keep-their-spilled-indexes`: 125 MiB of nameless files were still open minutes after `DROP TABLE`.

**Found by** the review of 2ac506ec.

**Cause.** An index's file was closed only when the index was evicted to make room.

**Fix.** A worker sweeps its cache every 15 s, and empties the indexes of segments that are closed.

**Test.** `DerivedDataCacheTest.theIndexesOfAClosedSegmentGiveTheirRoomBack`.

**Cost.** None but that sweep.

**Later.** History keeps a dropped table's segments open, so their indexes stayed for a day. A worker now empties those that have been idle for a minute. The case with `--keep-history` had left 17 MiB, and leaves none. `testIdleSpilledIndexGoesOnlyIfItsSegmentIsUnwanted` covers the cache's part.
