# Stored ids did not always move their sequence

**Found by** an independent test of clients and transactions.

**How it showed.** A table was refilled with its own ids after `TRUNCATE ... RESTART IDENTITY`, and the next row got the id 1 again. So it was with any `INCREMENT` but 1.

**Cause.** Only a value above the high-water mark moved a sequence, and only one that counts up by one. The mark was a cheap way to keep an `UPDATE` from moving a sequence that had been set back.

**Fix.** A value that a statement inserts or assigns always moves the sequence, in either direction and by whole increments (`SequenceOptions.past`). The transaction's own numbers avoid it likewise.
The mark now decides only for the values that an `UPDATE` or the copy of `ALTER TABLE` carries over.

**Test.** `SequencePositionsTest.testStoredValuesMoveTheSequence` and `testUpdateMovesTheSequenceOnlyIfItAssignsTheColumn`, which failed without the fix.
Three rows of `SequencesTest.testRepeatedNumberViolatesTheKey` relied on the fault to repeat a number, and now use `setval` for that.

**Cost.** An `UPDATE` of a table with a serial column reads the mark from the catalog.
