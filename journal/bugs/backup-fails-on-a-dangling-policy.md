# A policy that had lost a table stopped every backup

**Found by.** The review of 7e613a31.

**How it showed.** After `system.append` had dropped a table that a policy read, `backup` and `DROP POLICY` failed with 40001. Catalogs of release 0.3 may still hold such policies.

**Cause.** `RightsDump` could not write the policy's text without the table.

**Fix.** The dump writes it as a restrictive policy that lets no row pass, for the same roles, whose queries failed in the original. It has the kind `broken policy`, and the restore names it. The stored text lost, since a staging table is usually made again under its old name, and the policy would read that.

**Test.** `ClosedRestoreTest.testPolicyThatLostItsTableStopsNoBackup`. Without the fix the backup failed with 40001.

**Cost.** None that is known.
