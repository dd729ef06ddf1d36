# An open insert took another's row

**Found by** an independent test of transactions.

**How it showed.** A `READ COMMITTED` block inserted key 1. Another client inserted key 1 and was acknowledged. The block then saw two rows with one primary key, and its `DELETE ... WHERE id = 1` took both. Both clients committed. An upsert of that key gave XX000.

**Cause.** `Load.rebase` checked the load's deletions against each later snapshot, but not its keys. The commit looks only at live rows, and by then there were none.

**Fix.** Before a statement reads the load's own view, `UniqueKeyCheck.checkBase` searches the rows that others have added since the last check. A key that would occur twice fails the statement with 23505, as the commit would have.
The search is not in `rebase` itself: it needs the load's rows on the workers, and a stream of inserts, which reads nothing, would then send a part for each statement.

**Test.** `LostLocksTest.testBlockNeverSeesOneKeyTwice`. Without the fix, five of its six statements succeeded, and the upsert failed with an internal error.

**Cost.** A statement that reads makes one more query for each key of a table to which both its transaction and another have added rows.
