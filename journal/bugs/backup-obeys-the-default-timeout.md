# A role's default timeout stopped a backup

**Shown by** `ALTER ROLE ALL SET statement_timeout`, as `administration.md` suggests: `backup` failed with 57014 at every table that took longer (P58). Found by the tester of the operator's tools.

**Cause.** `restore` overrides the defaults of its role, and `backup` did not. A default `geoquilt.result_shard` applied to its own queries too.

**Fix.** Its readers lift the timeouts of statements and of idle transactions, and read whole results unless they choose a shard.

**Test.** `FaithfulRestoreTest.theDefaultsOfRolesDoNotStopABackup`.

**Cost.** Three more statements for each reader. A backup that is paused keeps its snapshot until it is ended.
