# A part's segments were never merged

**Shown by** `segments-multiply-remote-probes`: after four repairs a three-way join needed about twice its tasks, for good.

**Found by** the review of 2ac506ec.

**Cause.** A repair or a move stores one segment for each peer that it copies from, and a join sends remote probes for each segment at each level. Only a worker that lost keys rewrote them.

**Fix.** Every 10 s a worker rewrites as one each part whose number of segments has stopped changing (`Consolidator`), giving way to queries.

**Test.** `ConsolidationTest`, `SegmentStoreTest.overlappingSegmentsOfAPartBecomeOne`.

**Cost.** Any move or repair that brings a worker a piece of a part now costs it a rewrite of that part, and the part's join indexes. With less free room than three times the part, it stays scattered.

**Attacked.** Someone who did not write the fix read its races with a trim, saw salvaged and repaired pieces become one file, and checked answers during deletions while a fifth worker joined: nothing broke.
