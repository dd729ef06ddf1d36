# A forged manifest moved the counter of an existing table

**Shown by** a manifest with a counter and a materialised view, both named as a table of the cluster. The restore failed, but the table's serial column went on from 999.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The counter was set before the name had been found taken, and no rollback undoes a counter.

**Fix** A restore sets counters after all other definitions of relations.

**Test** `BackupTest.aForgedManifestMovesNoCounterOfATableThatExists`.

**Cost** None.
