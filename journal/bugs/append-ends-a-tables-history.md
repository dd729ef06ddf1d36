# `system.append` ended its source's history

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A version of a moment ago gave 72000 for the source, and a backup of a snapshot of that version lacked it. It was also found as append-ends-its-sources-history.

**Cause.** History kept an appended table's rows only for a snapshot that existed already, so that bulk loads would not be stored twice.

**Fix.** That exception now holds only for the staging tables of `geoquilt load`, which are known by their names. Reading the source's past from the target lost, since the target does not keep the source's versions.

**Test.** `HistoryRetentionTest.testAppendKeepsTheHistoryOfItsSource`. Without the fix it failed with 72000.

**Cost.** The rows that a user appends are stored twice while history has the source.
