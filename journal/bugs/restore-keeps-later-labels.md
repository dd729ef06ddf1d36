# A restore into the same cluster kept later labels

**Found by** an independent test of backups, by reading.

**How it showed.** The tables were dropped and restored. A load from after the backup was sent again, and got 23G01, though its rows had gone with the old table.

**Cause.** A restore set the rows back, but only added to the labels.

**Fix.** A full restore forgets the labels that the backup lacks and whose tables are all gone, and gives such a producer the backup's number. It does so only in the cluster that was backed up, whose identity the manifest now has, or in one without tables.
Another cluster's backup says nothing about this one's loads, whose rows may live on in a copy. There the labels stay, and are named in a warning.

The first fix only warned, because forgetting sets a running feed back. But that feed's next number now gets 55000, which tells it the truth.
Forgetting within the restore's commit lost, since the labels need not fit in one transaction of the catalog. It comes just before, so a restore that fails there has freed labels of loads that have no table, and its repetition ends in the right state.

**Test.** `RestoredLabelsTest.testLoadsThatARestoreTookBackCanBeSentAgain` failed without the fix. `testLabelsStayWhereTheirRowsMayLiveOn` guards its limits.

**Cost.** Two reads of `system.loads` in a restore. Unlabelled loads that committed together with a forgotten one leave that list early.
