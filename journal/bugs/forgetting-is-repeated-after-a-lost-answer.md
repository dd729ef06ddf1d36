# A producer could be forgotten twice

**Found by** reading every retried write to the catalog, after a `setval` was found to be repeated.

**How it showed.** `system.forget_producer` deleted the entry, and the answer was lost. The producer began again with 1. The call then deleted that entry too, so a retry of the load would be stored twice.

**Cause.** The deletion was repeated for as long as any entry existed.

**Fix.** It is repeated only while the entry is the one that was read, or has a higher number.

**Test.** `LoadRecordsTest.testForgettingWhoseAnswerIsLostSparesTheProducersNewStart`, which failed without the fix.

**Cost.** None. A producer that passes its old number during the lost answer is still forgotten again, as if the call had come then.
