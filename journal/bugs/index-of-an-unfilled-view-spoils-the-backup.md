# An index on an unfilled view spoilt a whole backup

**Found by** an independent test of backups.

**How it showed.** A materialised view was made `WITH NO DATA`, and indexed. The backup exited with 0, and its restore called the manifest damaged.

**Cause.** Such a view is of the kind "view", and the restore accepted indexes only on the kind "table". Nothing tried a backup before it was needed.

**Fix.** The restore accepts the index, so backups that release 0.5 wrote are usable too. Every backup now passes the code of `restore --check` before it gets its manifest; see [true exit codes](../true-exit-codes.md).

**Cost.** A backup reads itself and its chain twice.

**Test.** `RandomSchemaBackupTest` restores random schemas with every kind of object into new clusters: whole, from a later link and from a snapshot. Its two first seeds and its test of this view failed without the fix.
