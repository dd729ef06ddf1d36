# An append handed a summary to another owner

**Found by** an independent test, which saw it once.

**How it showed.** A loader appended an administrator's table to one of the loaders', and `ST_EstimatedExtent` of that one showed the deleted rows.

**Cause.** An append merges the summaries, and an owner may see them.

**Fix.** It fails with 42501 if the source has lost rows, and belongs to neither the caller nor the target's owner.

**Test.** `OneDoorTest.testAppendHandsNoSummaryToAnotherOwner` failed without the fix.

**Cost.** Such a loader must copy the rows.
