# A zipped GeoPackage was read without its journal

**Shown by** the case `geopackage-journal-is-left-behind`: values that were never committed were stored in 6,592 of 8,000 rows.

**Found by** an independent test of outside services and formats.

**Cause.** The archive copied out the `-wal` file, but not the `-journal`. SQLite then read a half-written database as a whole one.

**Fix.** `SourceResolver.besideItsLogs` puts both beside the database, for every source. SQLite then refuses an unfinished change, and the message says how to undo it.
Rolling the copy back would also work, but a zip that was made during a write holds the two files from different moments.

**Test.** `PassedOverFilesTest.testHalfWrittenGeoPackageIsRefused`. Without the fix, the file was read from all four containers.

**Cost.** None.
