# A second INSERT passed a policy by old rows

**Found by** an independent test of rights.

**How it showed.** A user who had been deleted from the table that a `WITH CHECK` reads could still insert in her open block.

**Cause.** A later insert kept the snapshot of the first, and the check of policies did not catch up.

**Fix.** Every `READ COMMITTED` statement reads the latest snapshot. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `StatementSnapshotsTest.aLaterInsertIsCheckedByTheLatestRowsOfAPolicysTable` got no error without the fix.

**Cost.** One more read of the catalog for the statement. It was not timed.
