# A script that was sent again carried out some steps and passed over others

**Shown by** `SET label; DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS old; ALTER TABLE a RENAME TO old; CREATE TABLE a; INSERT INTO a`, sent twice: all succeeded, and `old` was gone with its rows.
Also by a `system.append` after the labelled load, which was doubled, and by a later `DROP` that was carried out before the load that refills its table was refused. Found by an independent test of the fixes for [the second drop](second-drop-takes-the-committed-load.md) and [the second load](resent-script-doubles-its-second-load.md).

The author found two more by reading. `SET label; CREATE TABLE new AS ...; DROP TABLE cur; ALTER TABLE new RENAME TO cur`, sent again, dropped the rows that the label stands for. And a `DROP COLUMN` before a labelled `UPDATE` was repeated, but the `UPDATE` was not.

**Cause** Each step was judged by the tables that it named, and not as part of a script.

**Fix** `ScriptProgress` knows whether the session replays a script. If so, every step that has a key is passed over, and the same words a second time have another key. Dropping a column counts as a drop.
Once a table has been spared, or the load's own table has another name, all that has no label and could remove rows is refused (55000).

**Test** `ResentScriptsTest`, which cuts each script off after every step.

**Cost** More refusals in such a session, until `RESET geoquilt.load_label`; they come at the commit. A row in `system.loads` for a labelled `DROP COLUMN`.
Where nothing was spared or renamed, steps after the load are still carried out again, as any statement without a label is.

**Attacked** by an independent test, at f42ae11e. Some 280 random scripts, cut and sent again, and eleven by hand showed that a column migration is still half repeated and silently leaves NULLs ([what became of it](resent-migration-empties-its-column.md)), and that a rotation drops its archive ([what became of it](resent-rotation-drops-its-archive.md)).
