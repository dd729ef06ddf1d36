# A restore opened a table on which the default grants had been revoked

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** In a cluster with default privileges for the analysts, a secret table was dropped and restored. All analysts could then read it.

**Cause.** A restore made its objects as `CREATE` does, with the default privileges, and the backup's grants were only added. Views, sequences, functions and schemas had the same fault.

**Fix.** Every step of a restore that creates something runs through `RestoredRights`, which leaves a new object without grants. A `REVOKE ALL` in the dump lost, since it would not mend existing backups, nor know the target's roles.

**Test.** `ClosedRestoreTest.testDefaultPrivilegesDoNotApplyToRestoredObjects`. Without the fix the restored definitions differed.

**Cost.** None that is known.
