# A failed load by several writers left its new table

**Shown by** the case `failed-writers-leave-a-table`: the table stayed, without rows.

**Found by** the list of known faults, since the manual admitted it.

**Cause.** The table was committed first, since `system.append` needs a target and had to be alone in its transaction.

**Fix.** The staging table now gets the inferred columns, and one implicit transaction creates the target like it and appends. `system.append` may follow the creation of empty tables, and nothing else. Dropping the table after a failure lost: a killed command cannot, and another user's rows might be in it by then.

**Test.** `LabelledFilesTest.testFailedWritersLeaveNoTableAndCanResume` failed without the fix.

**Cost.** None.

**Left.** With `--writers` and `--add-columns`, the new columns of an existing table are still committed before the rows.
