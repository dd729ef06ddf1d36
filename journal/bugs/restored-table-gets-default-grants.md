# A copy by `restore_table` got the default grants

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A copy of a table on which `SELECT` had been revoked was readable by the analysts. So was [a table from a backup](restore-opens-a-closed-table.md).

**Cause.** The copy and its sequences were made as new objects are.

**Fix.** They start without grants. The copy keeps row security and the audit of reads.

**Test.** `RestoredDefinitionsTest.testCopyCountsOnByItselfAndHasNoGrants`. Without the fix the catalog had more grants after the copy.

**Cost.** None that is known.
