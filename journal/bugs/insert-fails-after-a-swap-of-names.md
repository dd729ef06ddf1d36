# An insert failed after a swap of names

**Found by** an independent test.

**How it showed.** After `BEGIN; DROP TABLE t; ALTER TABLE reloaded RENAME TO t`, the second `INSERT` into a table with a key failed with 42P07.

**Cause.** The search for keys put the table into the committed snapshot under its new name, which the dropped table still had there.

**Fix.** `KeySearch` keeps the name that the snapshot has for the table.

**Test.** `KeysOfAlteredTablesTest.testTableTakesRowsUnderTheNameOfOneThatWasDropped`, which got 42P07 without the fix.

**Cost.** None.
