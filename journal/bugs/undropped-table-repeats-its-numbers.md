# A dropped table gave its numbers again

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** After `system.restore_table`, a serial column gave the numbers of deleted rows again, and an identity with an increment of 10 began anew.

**Cause.** The new sequences never read the old counters, which were deleted soon after the drop anyway.

**Fix.** [The stored objects are put back](../putting-objects-back.md), with their counters.

**Test.** `RestoredDefinitionsTest.testChangeIsUndone` compares all definitions and the next numbers after 18 kinds of change. Without the fix the definitions differed after each.

**Cost.** The catalog keeps a small entry for each dropped sequence while history has it.
