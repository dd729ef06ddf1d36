# Sequences go with their tables (open)

**Shown by** `sequences-go-with-their-tables`, found by the tester of definitions. After `ALTER TABLE log RENAME TO log_2026`, a new `log` with `DEFAULT nextval('log_id_seq')` repeated the archive's ids. A sequence of `CREATE SEQUENCE` starts again when its table is dropped and made anew. After a rename, `setval('log_id_seq', n)` moves the counter of the new `log`, and in PostgreSQL that of the old one.

**Cause** No sequence is stored. Its name is derived from its table's present name.

**Tried** The rotation is now refused (0A000) if the renamed table still has the key `log_pkey`, which alone tells of its old name: `DefinitionsTest.theSequenceOfARenamedTableIsNotShared`. That also refuses one whose sequence was renamed and whose key was not. Not yet tried: to store sequences' names, which changes the catalog and the backups.

**Test** `DefinitionsTest.aSequenceOutlivesATableThatDoesNotOwnIt`, which is expected to fail.

**Attacked** by a tester who did not write the fix, at 5926286a. A rotation with `serial` still works, and one that 2ac506ec made with `nextval` upgrades and restores; the open part was not attacked.
