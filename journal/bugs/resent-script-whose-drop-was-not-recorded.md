# A drop that its first run had not recorded took the committed load

**Shown by** `SET label; DROP TABLE t; CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2)`, sent twice by a client that goes on after an error, with no `t` at first: the second `DROP` took the rows, and the load got 42710.
Likewise if the first drop also took a temporary table, or if it was of an archive that a rename then filled. Found by a reviewer, by reading, as `resent-script-whose-first-drop-had-failed` and `drop-of-a-temporary-table-unkeys-a-script`.

**Cause** A drop that fails, or takes a temporary table, has no key. Only drops after a keyed one were checked, and only against the load's own tables.

**Fix** One check, in `ResentSteps.beforeDefinition`, which every definition passes that is carried out: under a committed label, no drop takes a lasting table or column with rows, or a table of the load. The refusal (55000) spares the tables from the later steps.

**Test** `ResentScriptsTest.aDropThatWasNotRecordedTakesNoRowsOnceTheLoadIsCommitted`.

**Cost** Those refusals, until `RESET geoquilt.load_label`. One more read of the catalog for a script's first drop; not measured. While the load is not committed, such a drop is carried out as it is without a label.

**Attacked** by an independent test, at eaeeb9e7. Sent four scripts twice whose first drop had failed or took a temporary table, and repeated a labelled `ogr2ogr -overwrite` of a new table; each second drop got 55000 and the rows stayed, and first runs were not refused.
