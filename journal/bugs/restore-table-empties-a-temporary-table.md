# `restore_table` emptied a temporary table

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** The call succeeded and left the table empty.

**Cause.** A temporary table has no history, so the source was the target, which was truncated first.

**Fix.** The call fails with 0A000.

**Test.** `RestoreInTransactionsTest.testTemporaryTableIsRefused`. Without the fix the call succeeded.

**Cost.** None that is known.
