# A retry's query failed on a conflict

**Shown by** the promise check (P6): a retry deleted rows, another session deleted from that table, and the retry's next query got 55000.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** A query's new snapshot reports the conflicts of the transaction's changes, and only a write's failure was excused.

**Fix** Under a committed label the changes are given up, since none will be stored, and the query is answered from what is committed.

**Test** `LabelRetriesTest.aRetryIsAnsweredThoughItsChangesConflict`.

**Cost** None.
