# A restore into the same cluster kept later labels

**Mended** for a cluster whose tables have all been dropped. **Open** beside other tables.

**Found by** an independent test of backups, by reading.

**How it showed.** The tables were dropped and restored. A load from after the backup was sent again, and got 23G01, though its rows had gone with the old table. The backup's own labels kept the oids of the dropped tables, so `load --label` exited with 1.

**Cause.** A restore set the rows back, but only added to the labels.

**Fix.** In a cluster without tables, a full restore replaces all labels and producers by the backup's. Elsewhere they stay, and a warning names those that have no table.

Forgetting within the restore's commit lost, since the labels need not fit in one transaction of the catalog. It comes just before, so a restore that fails there has freed the labels of an empty cluster, and its repetition ends in the right state.

**What failed.** My first rule also freed a label beside other tables, if its own tables were gone. Two independent tests then had loads stored twice, since rows outlive their table through an append, a swap or `restore --table`.
A producer that had written both to a restored and to a surviving table has no right number at all. Nothing records where a load's rows were copied, so any rule there either doubles some loads or calls some lost ones stored.

**Test.** `RestoredLabelsTest.testLoadsThatARestoreTookBackCanBeSentAgain` failed without the fix. `testLabelsStayWhereTheirRowsMayLiveOn` guards against the first rule, and `testLostLoadCanBeSentAgainBesideAnotherTable` is expected to fail.
Their cases are `restore-frees-appended-loads`, `restore-frees-labels-of-living-rows`, `restore-lets-a-producer-load-twice`, `restore-misplaces-a-producer-of-two-tables` and `restored-labels-lose-their-tables`.
`restore-leaves-a-producer-behind` still shows the open part. `restore-keeps-a-producers-lost-numbers` and `second-restore-leaves-a-producer-ahead` hold only because the restore warns.

**Cost.** Up to four reads of `system.loads` in a restore. Unlabelled loads that committed together with a forgotten one leave that list early.
