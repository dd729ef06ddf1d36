# A role's default timeout stopped a backup

**Shown by** `ALTER ROLE ALL SET statement_timeout`, as `administration.md` suggests: `backup` failed with 57014 at every table that took longer (P58). Found by an independent test of the operator's tools.

**Cause.** `restore` overrides the defaults of its role, and `backup` did not. A default `geoquilt.result_shard` applied to its own queries too.

**Fix.** Its readers lift the timeouts of statements and of idle transactions, and read whole results unless they choose a shard.

**Then** an independent test of this fix showed `backup-times-out-before-it-lifts-the-timeouts`: with an idle timeout of 1 s, the first of 32 readers was ended while the others logged in. Each now lifts that one at once, in `query --files` too.

**Test.** `FaithfulRestoreTest.theDefaultsOfRolesDoNotStopABackup`.

**Cost.** Three more statements for each reader. A backup that is paused keeps its snapshot until it is ended.

**Attacked** by an independent test, at 49aeada9. Defaults for the shard, the zone, read-only and idle sessions left a backup's row files byte for byte the same, but a timeout shorter than the readers' logins still ends it (`backup-times-out-before-it-lifts-the-timeouts`).

**Attacked** by an independent test, at e78dc49d. A backup and `query --files`, each with 24 readers under a default idle timeout of 1 s, wrote all their rows.
