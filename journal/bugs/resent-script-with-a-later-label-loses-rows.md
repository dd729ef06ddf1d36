# A script removed the source of a load that was not repeated

**Shown by** `ALTER TABLE a ADD m2 int; SET label; UPDATE a SET m2 = m; ALTER TABLE a DROP m; ALTER TABLE a RENAME m2 TO m`, and by `SET label; INSERT INTO s SELECT DISTINCT * FROM a; TRUNCATE a; INSERT INTO a TABLE s; TRUNCATE s`, each sent twice:
every statement succeeded, and the values were gone. Six more scripts did the same, most after a 42710. Found by an independent test of [the fix for migrations](resent-migration-empties-its-column.md).

**Cause** The tables were spared only on certain signs that the script had run further, and these scripts left none.

**Fix** The burden is reversed. After a load that was passed over, or refused though it has the first attempt's words, no transaction without a label drops, truncates, deletes from or updates a lasting table with rows (55000).
Excepted were, [at first](resent-script-prunes-its-own-table.md), the tables that a retry only adds to, labels of earlier releases, and a retry that only added rows which came from no table, and whose tables still have at least as many. The first refusal spares the tables from all later steps.

**Test** `ResentScriptsTest.nothingIsRemovedAfterALoadWhoseEffectsMayBeMissing` and `aSessionGoesOnAfterRowsThatAreStillThereOrAReset`.

**Cost** A session is refused so even if its first run was cut off just after the load, or it has gone on to other work, until `RESET geoquilt.load_label`. More reads of the catalog at a retry; not measured.
Steps before the `SET` are still carried out again, so a column or table may be left over, or the values may be under the name that such a step gave them.

**Attacked** by an independent test, at eaeeb9e7. Sent some 30 scripts twice and followed 20 true retries with ordinary work on a real cluster; its two scripts kept their values and RESET lifted the refusals, but rows were still lost after a labelled `system.append`, by `ALTER COLUMN ... USING`, and by emptying a table renamed in the same transaction (`resent-script-removes-rows-past-the-guard`).
