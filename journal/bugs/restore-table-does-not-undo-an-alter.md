# `restore_table` did not undo an `ALTER`

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** After `RENAME COLUMN`, `DROP NOT NULL`, `SET DEFAULT` or `DROP CONSTRAINT`, the call succeeded and left the change.

**Cause.** It compared only types and column ids, and then copied only rows.

**Fix.** [The stored objects are put back](../putting-objects-back.md).

**Test.** `RestoredDefinitionsTest.testChangeIsUndone` compares all definitions and the next numbers after 18 kinds of change. Without the fix the definitions differed after each.

**Cost.** A restore that brings a constraint back replaces the table, and so fails with 40001 if a load commits meanwhile.
