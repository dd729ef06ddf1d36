# A restore into the same cluster kept later labels

**Mended** for every load that came after the last change to any table that is left. **Open** for earlier loads, where the stored data cannot tell.

**Found by** an independent test of backups, by reading.

**How it showed.** The tables were dropped and restored. A load from after the backup was sent again, and got 23G01, though its rows had gone with the old table. The backup's own labels kept the oids of the dropped tables, so `load --label` exited with 1.

**Cause.** A restore set the rows back, but only added to the labels.

**Fix.** A table that has not changed since a load cannot have its rows. So a full restore frees the labels that are later than the last change to every table that is left, sets the producers back to where they stood then, and adds the backup's. Tables that never had a row do not count, and nor does `spatial_ref_sys`.
Warnings name the labels that are free, those that stay without a table, and the producers that stay behind the backup.

The labels need not fit in one transaction of the catalog. At first they were deleted just before the commit, so a restore that failed there had freed them. Now the restore writes its id into each record, and the marker that its commit creates puts that in force (`RestoreMarkers`).

**What failed.** My first rule freed a label if its own tables were gone. Two independent tests then had loads stored twice, since rows outlive their table through an append, a swap or `restore --table`.
A producer that had written both to a restored and to a surviving table has no right number at all.

**Why the rest stays open.** `CREATE TABLE aside AS TABLE fixes` and `CREATE TABLE aside AS SELECT 1` leave the same catalog, and the label must stay after the first and go after the second. Recording which tables each statement read would not settle it, since a client can copy rows too.
Likewise, a known producer with a lower number than the backup's may be another feed of that name, whose next loads would all get 23G01 if it were moved ahead.

**Test.** In `RestoredLabelsTest`, `testLoadsThatARestoreTookBackCanBeSentAgain`, `testLoadsAfterTheLastChangeToAnyOtherTableAreTakenBack` and `testRestoreThatFailsTakesNothingBack` failed without their fixes. `testLabelsStayWhereTheirRowsMayLiveOn` and `testFeedWhoseLastLoadsHadNoRowsIsNotSetBack` guard against freeing too much.
`testLostLoadCanBeSentAgainBesideAnotherTable` and `testKnownProducerCatchesUpWithTheBackup` are expected to fail.
The cases `restore-frees-appended-loads`, `restore-frees-labels-of-living-rows`, `restore-lets-a-producer-load-twice`, `restore-misplaces-a-producer-of-two-tables`, `restored-labels-lose-their-tables`, `restore-leaves-a-producer-behind` and `second-restore-leaves-a-producer-ahead` hold.
`restore-keeps-a-producers-lost-numbers` and `second-restore-skips-a-producers-loads` hold only because the restore warns. In the second, an earlier restore had placed the producer, and its next load replaced that record, so its number before then is not known.

**Cost.** One read of `system.loads` in a restore, and after its commit one read of each producer and each bucket of labels. A script that restores 9,800 producers in 98 commits took five minutes on a loaded machine. The old labels keep their room in the catalog until it has committed. Producers' and unlabelled loads that it would take back leave `system.loads` even if it fails.
Beside other tables, a restore reaches back only as far as the records of recent loads, so the repetition of one that failed in its commit frees less.
