# An older definition erased the added column of appended rows

**Found by** an independent test of storage.

**How it showed.** A staging table got `ADD COLUMN year DEFAULT 2026`, and `system.append` moved it. An older open transaction then committed a `COMMENT` on the target.
The appended rows showed commit versions as their year, or failed with XX000 for good.

**Cause.** The append stores the default in the target's list of added columns. A redefinition wrote back the list that it had seen, and the test for conflicts did not compare that list.

**Fix.** `Table.hasDefinitionOf` compares exactly what `Table.definedAs` writes; see [the design](../definition-conflicts.md). `TableEdit.havingSeen` no longer takes a later list along with the later rows, which would have hidden the conflict.

**Test.** `DefinitionConflictsTest.testOlderDefinitionDoesNotEraseTheAddedColumnOfAppendedRows`. Without the fix, a comment, a rename and an added column all committed over the append.

**Cost.** Such a block now fails with 40001. Appends of tables without added columns conflict with no definition, as before.

**What release 0.3 has erased** is in neither the files nor the table. Reading that column gave XX000. It now gives 55000, with the cause and two ways out. `LostColumnTest.testVersionsAreNotReadAsAMissingColumn` failed without that; the ways out were not tried on such a table.
