# A migration that was sent again emptied its column

**Shown by** `SET label; ALTER TABLE a ADD m2; UPDATE a SET m2 = m; ALTER TABLE a DROP m; ALTER TABLE a RENAME m2 TO m`, sent twice: every statement succeeded, and `m` was all NULL. Likewise scripts that copy to a new table and drop the old one,
if their client went on after the load's 42710. Found by an independent test of [the fix for resent scripts](resent-script-carries-out-its-later-drop.md).

**Cause** Only a script that began with a drop was known to be a script. Any other prepared for its load again, had that passed over, and removed the source.

**Fix** `ResentSteps`. Under a committed label, a definition without a key is refused (55000) if it renames a table with rows or changes the names of its columns. That spares the tables, so the later steps are refused too.
So does a retry whose table lacks columns that it adds or names, and a load of the first run's words that gets 42710 after the session has defined something for it.

**Test** `ResentScriptsTest.oneThatMovesValuesDoesNotRemoveThemWithoutItsLoad` and `norIfItsLoadOnlyFailsForAColumnThatIsGone`.

**Cost** Those refusals, until `RESET geoquilt.load_label`. One more read of the catalog for a definition while a label is set; not measured. A `CREATE TABLE` before the load is still carried out, and may leave an empty table.

**Attacked** by an independent test, at e78dc49d, before the last mends. 28 scripts were cut after each statement and sent again; no first run was changed and the migrations that set their label first were safe, but values were still lost if the label was set after the preparation, or if the script truncates its source after copying it to a staging table.
