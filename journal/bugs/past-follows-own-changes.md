# The past followed a transaction's own changes

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** `BEGIN; TRUNCATE t; CALL system.restore_table(...)` committed an empty table. Under `geoquilt.as_of`, such a transaction read no rows.

**Cause.** The past is made by undoing history's revisions, and an open transaction has recorded none.

**Fix.** `TimeTravel` first adds the revisions that the transaction's commit would record.

**Test.** `RestoreInTransactionsTest.testPastIgnoresTheTransactionsOwnChanges`. Without the fix all four changes gave wrong rows or an error.

**Cost.** A statement that reads the past pins its own snapshot once more.
