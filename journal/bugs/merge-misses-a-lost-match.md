# A waiting MERGE inserted nothing for a match that it had lost

**Found by** an independent test, which compared random schedules with PostgreSQL.

**How it showed.** A row of the source matched several rows, and the holder deleted one of them. PostgreSQL then applies `WHEN NOT MATCHED`, and Geoquilt did not.

**Cause.** The recheck asked whether any match was left. PostgreSQL treats each pair by itself.

**Fix.** `RecheckPlanner` gives the source's row once for each pair that no longer matches, even if that inserts it twice.

**Test.** Three runs of `LockWaitsTest.testMergeInsertsItsRowForEachMatchThatItLoses` failed without the fix. Their rows are those of PostgreSQL 15.

**Cost.** The recheck reads the source once more.
