# An empty folder key became NULL

**Shown by** its test: DuckDB's folder `k=` for an empty text was loaded as NULL.

**Found by** an independent test of files, which saw it once.

**Cause.** The loader took it for a second spelling of NULL.

**Fix.** Only Hive's own marker is NULL. In a column that is not text, an empty key is still NULL.

**Test.** `FaithfulValuesTest.testFolderKeyWithoutAValueIsAnEmptyText` failed without the fix.

**Cost.** None.
