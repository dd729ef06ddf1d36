# A later INSERT read an old snapshot

**Found by** an independent test of transactions.

**How it showed.** In a `READ COMMITTED` block, a second `INSERT ... VALUES (f())` stored a value from rows that had changed before it.

**Cause.** To save a pin, it kept the first insert's snapshot if its text lacked the words `select` and `table`.

**Fix.** Every `READ COMMITTED` statement reads the latest snapshot. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `StatementSnapshotsTest.aLaterInsertReadsTheLatestRowsAndKeys` stored the old value without the fix.

**Cost.** One more read of the catalog for the statement. It was not timed.
