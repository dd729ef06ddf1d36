# A restored view of release 0.1 read a catalog in place of its table

**Found by** a review of the upgrades, by reading.

**How it showed.** A user's table was named `pg_indexes`. Restored from a backup of 0.1 or 0.2, its view read the catalog that has had that name since 0.3.

**Cause.** Those backups write no schema, and a name is sought in `pg_catalog` first.

**Fix.** For such a backup, the restore searches `public` first, unless one of its tables is named like a catalog of those releases, which came first then too. The view is then bound to its table, and later backups write the schema.

**Test.** `EarlierBackupTest.testViewKeepsItsTableThatIsNamedLikeALaterCatalog` was expected to fail, and passes now.

**Cost.** None. A backup that has tables named like both an earlier and a later catalog is read as before.
