# A restore into the same cluster kept later labels

**Found by** an independent test of backups, by reading.

**How it showed.** The tables were dropped and restored. A load from after the backup was sent again, and got 23G01, though its rows had gone with the old table. The backup's own labels kept the oids of the dropped tables, so `load --label` exited with 1. A producer could also stay behind the backup, and load twice.

**Cause.** A restore set the rows back, but only added to the labels. Release 0.4 freed those that were surely lost, and only warned of the rest.

**Fix.** `system.load_fates` gives each labelled load one of three fates, and `LaterLoads` acts on those that the backup lacks.

| fate | evidence | what a full restore does |
|---|---|---|
| stored | All its tables are there, and none has ever lost a row. | The label stays. |
| lost | It came after the last change to every table that is left, so none can have its rows. | The label is freed, and a remark says so. |
| unknown | Neither holds, or a producer's load no longer has a record. | It changes nothing, names the load, and asks for `--stored` or `--lost`. |

Tables that never had a row do not count, and nor does `spatial_ref_sys`. The steps of a bulk load follow its label, and are never asked about.
A producer goes back to its last load that is not lost, or forward to the backup's number. It is asked about if a load between those two is not known to be stored, or if it stands behind the backup, where it may be another feed of that name.
A producer that wrote both to a restored and to a kept table has no right number, so the operator picks one, and sends the other loads under new labels.
A verdict that names nothing is refused, because beside `--stored '*'` a mistyped `--lost` would lose a load. A pattern answers only questions, while a full name also overrules the evidence.

The question is asked once before users and the audit are made, and again just before the commit, whose answer is the one that counts.
The labels need not fit in one transaction of the catalog. At first they were deleted just before the commit, so a restore that failed there had freed them. Now the restore writes its id into each record, and the marker that its commit creates puts that in force (`RestoreMarkers`).

**What failed.** The first rule freed a label if its own tables were gone. Two independent tests then had loads stored twice, since rows outlive their table through an append, a swap or `restore --table`.
No rule can do without the operator. `CREATE TABLE aside AS TABLE fixes` and `CREATE TABLE aside AS SELECT 1` leave the same catalog, and the label must stay after the first and go after the second. Recording which tables each statement read would not settle it, since a client can copy rows too.

**Test.** `RestoredLabelsTest`. `testLostLoadCanBeSentAgainBesideAnotherTable` and `testKnownProducerCatchesUpWithTheBackup` failed in release 0.4. Six cases in `faults/cases` now give a verdict, and none holds by a warning any more.

**Cost.** Two reads of all labels in a restore, and after its commit one read of each producer and each bucket of labels. A script that restores 9,800 producers in 98 commits took five minutes on a loaded machine. The old labels keep their room in the catalog until it has committed. Producers' and unlabelled loads that it would take back leave `system.loads` even if it fails, so its repetition may ask more.
A restore into another cluster in use asks about that cluster's own loads whose tables are gone. Loads into a kept table that has had any `UPDATE`, `DELETE` or `TRUNCATE` are asked about too. Asking only about emptied tables was tried first, but it missed rows that were moved from an inbox to a restored table while others stayed.

**A producer that goes on meanwhile** fails the restore with 40001. At first only the call that sets it back checked that, and a load between that call and the commit overwrote the restore's intent. The producer kept its number, and its lost loads could not be sent again.
Each attempt to commit now reads those producers again after the head, which every load replaces. The same holds for a producer of the backup that the cluster does not know, and that begins anew meanwhile; it would have stored the backup's loads twice.
Letting the producer's own commit mark the restore as spoilt would need no memory at the gateway, but a further read in every load. Both tests in `RestoredLabelsTest` whose names end in `JustBeforeItsCommit` failed without the fix.
