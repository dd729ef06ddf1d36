# Some true retries fail (open)

**Shown by** the promise check (P6) and a review, as `some-true-retries-fail`. The load is stored once, and the retry changes nothing, but it gets an error.

**Cause** A query of a table that the first attempt dropped has no true answer any more (55000). A label keeps only 16 of the writes that failed and were undone, and none that failed while it was described;
nor can a `COPY` fail again on its lines once its table is gone. The client then does not go back as it did, and sends another load (42710). A script's [second drop](second-drop-takes-the-committed-load.md) has no key, nor have its definitions but the first.

**Fix** None. It would take every answer of the first attempt, kept with each of 20,000 labels.

**Test** `LabelRetriesTest.aRetryMayQueryATableThatItDrops` and `aRetryMayUndoManyFailures`, which are expected to fail.

**Cost** None.
