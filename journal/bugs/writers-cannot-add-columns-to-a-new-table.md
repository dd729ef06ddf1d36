# --writers with --add-columns could not create its table

**Shown by** the case `writers-cannot-add-columns-to-a-new-table`: the error was 42P01.

**Found by** an independent test of the later fixes to files. Those fixes had caused it.

**Cause.** It altered the target, which is now [created last](failed-writers-leave-a-table.md).

**Fix.** A table that is yet to be created is not altered.

**Test.** `LabelledFilesTest.testNewTableNeedsNoAddedColumns` failed without the fix.

**Cost.** None.
