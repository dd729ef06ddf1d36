# The work files of Hive and Impala were loaded

**Shown by** the case `unfinished-files-of-a-job-are-loaded`: one row was stored four times.

**Found by** an independent test of the fixes to files. Those fixes had caused it.

**Cause.** Only Spark's names for unfinished work were known, once other names with an underscore counted as data.

**Fix.** Names such as `_tmp.1` and `_..._staging` are left out with a note too.

**Test.** `PassedOverFilesTest.testWorkFilesAndDocumentsAreNamedAndLeftOut`, which failed without the fix.

**Cost.** None.
