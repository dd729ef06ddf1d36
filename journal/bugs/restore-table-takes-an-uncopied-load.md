# `restore_table` removed a row that the transaction's copy lacked

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A transaction saved a table and restored it. A row that was acknowledged in between was in neither table.

**Cause.** The call emptied the table without the check that `TRUNCATE` and `DROP` make.

**Fix.** It calls `Transaction.checkCanEmpty`.

**Test.** `RestoreInTransactionsTest.testRestoreRemovesNoRowThatACopyLacks`. Without the fix the transaction committed.

**Cost.** None that is known.
