# A dropped table came back without its policies

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** If one policy called a function, `system.restore_table` left all of them out.

**Cause.** Each source of a policy was looked up as a table.

**Fix.** [The stored objects are put back](../putting-objects-back.md), and so is a dropped function of the caller.

**Test.** `RestoredDefinitionsTest.testChangeIsUndone` compares all definitions and the next numbers after 18 kinds of change. Without the fix the definitions differed after each.

**Cost.** None that is known.
