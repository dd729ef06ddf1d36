# A retry's query failed on a conflict

**Shown by** the promise check (P6): a retry deleted rows, another session deleted from that table, and the retry's next query got 55000.

**Cause** A query's new snapshot reports the conflicts of the transaction's changes, and only a write's failure was excused.

**Fix** Under a committed label the changes are given up, since none will be stored, and the query is answered from what is committed.

**Test** `LabelRetriesTest.aRetryIsAnsweredThoughItsChangesConflict`.

**Cost** None.
