# Some true retries fail (partly open)

**Shown by** the promise check (P6) and a review, as `some-true-retries-fail`. The load is stored once, and the retry changes nothing, but it gets an error.

**Cause** A label kept only 16 of the writes that failed and were undone, and none that failed while it was described. The client then did not go back as it had, and sent another load (42710).
A script's [second drop](second-drop-takes-the-committed-load.md) had no key, nor had its definitions but the first.

**Fix** A write that cannot be described is recorded and replayed like one that cannot be run. Beyond 16 failures the label keeps each SQLSTATE once, and a retry lets such errors through.
Each definition between a labelled drop and its load has a key, made of its words.

Three cases stay open, since they need more of the first attempt than 20,000 labels can keep:

- A query of a table that the first attempt dropped has no true answer any more (55000), nor have the types of an `INSERT`'s parameters for it. One would have to keep every answer, of any size, or the table itself, which P55 forbids. An invented answer would be a wrong one.
- After over 16 failures, an error of the same SQLSTATE that the first attempt's effects cause cannot be told from one that it met too.
- A `COPY` cannot fail again on its lines once its table is gone, and the first attempt did not read them all to know them by.

**Test** In `LabelRetriesTest`: `aRetryMayUndoManyFailures`, `soDoesAWriteThatFailedWhileItWasDescribed` and `aScriptOfManyDefinitionsCanBeSentAgain`. `aRetryMayQueryATableThatItDrops` is expected to fail.

**Cost** A row in `system.loads` for each such definition, which counts among the 20,000 labels.
