# A load with a mended header could not resume

**Found by** an independent test of the latest fixes to files. [One of them](failed-writers-leave-columns.md) had caused it.

**How it showed.** `--writers --add-columns` said that the table had changed.

**Cause.** If no change was planned any more, the staging table kept the mistyped column.

**Fix.** Its columns are compared in that case too.

**Test.** `LabelledFilesTest.testMendedHeaderMayNeedNoNewColumn` failed without the fix.

**Cost.** None.
