# A primary key, or a new column and a truncation, ended what is new

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** After `ADD PRIMARY KEY` on a column that allowed NULL, `system.added` failed with 55000 for every earlier version. So did `system.removed` after `ADD COLUMN` and `TRUNCATE`.

**Cause.** `SET NOT NULL` copied the table only to check its rows. `ADD COLUMN` copied a table that was empty, and the rows that a truncation had removed were not given the later columns.

**Fix.** `NotNullCheck` looks for a NULL and copies nothing. A table that has had rows gets a column in place, and a truncated table lends its added columns to the removed rows. If the table was empty at the start of the period, no rewrite matters. The first fix read that from the log of a revision, which is blank after a change in place, so all old rows came as new. An independent test found that, and `testRewriteAfterAChangeInPlaceMakesNoRowNew` has it.

**Test.** `testPrimaryKeyChangesNoRow` and `testTruncationAndNewColumnsComeInAnyOrder` in `ChangedRowsTest` failed without the fix.

**Cost.** None. A new check still copies the table.
