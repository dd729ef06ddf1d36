# Restored rows did not move a restarted sequence

**Found by** an independent test of backups and history.

**How it showed.** After `TRUNCATE ... RESTART IDENTITY`, `system.restore_table` or a load brought the rows back with their ids. The next insert got the id 1 again, or 23505.

**Cause.** A restart keeps the high-water mark, and no value below it moved the sequence.

**Fix.** See [own-ids-do-not-move-the-sequence](own-ids-do-not-move-the-sequence.md).

**Test.** The first row of `SequencePositionsTest.testStoredValuesMoveTheSequence`, which failed without the fix.

**Cost.** None beyond that fix's.
