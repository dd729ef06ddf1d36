# An invalid default of a role stopped the restore

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** Release 0.2 stored any text for `lock_timeout`. A backup with `'5 seconds'` could not be restored.

**Cause.** The restore ran each `ALTER ROLE ... SET` strictly, and later releases check the value.

**Fix.** Such a parameter is left out and named, [as a broken policy is](one-policy-spoils-the-whole-backup.md). The restore also lifts `idle_session_timeout` and `lock_timeout`, before it verifies the files.

**Test.** `ClosedRestoreTest.testInvalidDefaultOfARoleIsLeftOut`. Without the fix the restore failed with `invalid value for parameter`.

**Cost.** None that is known.
