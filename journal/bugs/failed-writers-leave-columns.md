# A failed load with many writers left its new columns

**Found by** an independent test of files.

**How it showed.** With `--writers` and `--add-columns`, a bad row failed the load, but the table was changed.

**Cause.** The `ALTER TABLE` was committed before any row was sent.

**Fix.** Only the staging table is changed at first. One labelled transaction then alters the table, copies the rows, and drops the staging table.
Letting `system.append` follow an `ALTER` was not tried, since a change of type rewrites the table.

**Test.** `LabelledFilesTest.testFailedWritersChangeNoColumnAndCanResume` failed without the fix.

**Cost.** A load that changes the table writes its rows twice. That was not timed.
