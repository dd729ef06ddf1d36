# An imported snapshot unhid a lasting table

**Found by** an independent test of transactions.

**How it showed.** A client created a temporary table `results`, and then imported an older snapshot. Its `TRUNCATE results` emptied the lasting table of that name, without an error.

**Cause.** Temporary tables are part of each snapshot, and the imported one lacked this one.

**Fix.** The import compares the names of the session's temporary relations in that snapshot and in the latest. If one that differs is also a lasting relation's, it fails with 0A000. PostgreSQL allows the import, because it reads its catalog outside the snapshot.

**Test.** `ImportedSnapshotNamesTest`. Without the fix, all four imports succeeded.

**Cost.** An import pins the latest snapshot once.
