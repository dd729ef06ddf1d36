# A dropped table came back without its sequences

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** After `DROP TABLE` and `system.restore_table`, a default such as `'P-' || nextval(...)` was gone, and new rows stored NULL. Other sequences lost their names, options and grants.

**Cause.** The call dropped every default that named an owned sequence, and made plain new ones for serial columns.

**Fix.** [The stored objects are put back](../putting-objects-back.md).

**Test.** `RestoredDefinitionsTest.testChangeIsUndone` compares all definitions and the next numbers after 18 kinds of change. Without the fix the definitions differed after each.

**Cost.** None that is known.
