# A rotation of tables that was sent again dropped its archive

**Shown by** `SET label; DROP TABLE IF EXISTS s; ALTER TABLE a RENAME TO s; CREATE TABLE a AS ...; DROP TABLE IF EXISTS old; ALTER TABLE s RENAME TO old`, sent twice: `old` was dropped with its rows, and only then did the script fail.
Found by an independent test of [the fix for resent scripts](resent-script-carries-out-its-later-drop.md).

**Cause** The renaming was passed over, but nothing noticed that the table which it had left was gone, and so that the script had run further.

**Fix** Once the load is committed, a definition that is passed over and names an absent table spares the tables. The later `DROP` then fails with 55000.

**Test** A script of `ResentScriptsTest.whatFollowsItsLastLabelIsNotHalfDoneAgain`.

**Cost** That refusal, until `RESET geoquilt.load_label`, also in a script that renames a table and uses its old name no more.

A script that begins with its load, and goes on to drop other tables, still drops them again. Those steps have no label, and do what they would do without one.

**Attacked** by an independent test, at e78dc49d, before the last mends. Three rotations that begin with the label and a drop were cut after each statement and sent again, by clients that stop at an error and that go on; none lost a row or succeeded with another result.
