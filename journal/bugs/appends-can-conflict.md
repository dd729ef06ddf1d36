# An append got 40001 for losing races

**Found by** the review of 7e613a31, by reading.

**How it showed.** Only in a unit test. A commit that lost 300 races for the catalog's head failed with 40001, though it conflicted with nothing.

**Cause.** Commits shared the limit of all retries in the catalog.

**Fix.** A commit goes on for as long as the head moves. After five lost races it already makes other loads wait for it. After two minutes it fails with 53000, which means "too busy".

**The same elsewhere.** An append got 40001 beside `ALTER SEQUENCE ... RESTART`. That now locks the tables whose defaults use the sequence, so it also waits for their writers that draw no number. `LockWaitsTest.testAppendAndRestartOfItsSequenceWaitForEachOther` failed without that.

**Left.** A statement that calls `nextval` by itself, for another table, still conflicts with a restart, and `SequencePositionsTest.testAppendThatCallsNextvalCommitsBesideARestart` is expected to fail.
A lock on the sequence was weighed, and not built. A statement learns its sequences only once it is planned, and an `INSERT` in a block cannot then begin again on the snapshot after the wait.
A load whose keys must be searched again 100 times, though the others wait for it, still gets 40001.

**Test.** `CatalogCommitterTest`. Without the fix it got 40001.

**Cost.** None.
