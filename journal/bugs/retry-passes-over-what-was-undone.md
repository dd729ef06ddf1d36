# A retry passed over a write that its first attempt had undone

**Shown by** the promise check (P6), and by random transactions with savepoints that were sent twice: a write that had failed and was rolled back to a savepoint succeeded in the retry, which then got 42710. And an `UPDATE` after a savepoint failed on its own first effect.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The record did not say which writes had failed.

**Fix** `FailedWrites` stores their places and SQLSTATEs with the label. In a retry just those fail. Rows with bad values fail by themselves, unless their statement meets a conflict or no table first, so a few are stored too.

**Test** `LabelRetriesTest.aRetryFailsAfterASavepointJustWhereItsFirstAttemptDid` and the test after it.

**Cost** A new optional field in a load's record, of at most 16 entries; one more read of the catalog in a labelled transaction with savepoints.

**Attacked.** Someone who did not write the fix sent random labelled transactions with savepoints and failing writes twice; no retry changed anything, and no `COMMIT` failed.
