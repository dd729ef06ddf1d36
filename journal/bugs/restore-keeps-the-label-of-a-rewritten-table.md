# A restore kept the label of a load whose table had been rewritten

**Found by** an independent test of backups.

**How it showed.** A load's rows were moved out of an inbox, a column of the inbox was widened, and their new table was restored from an earlier backup. The restore asked nothing and kept the label, so the load could not be sent again.

**Cause.** `system.load_fates` called a load stored if its table's count equalled the rows ever added. Both start again when `ALTER TABLE` copies a table.

**Fix.** No count decides. A table records the version at which its storage replaced an earlier one. A load is stored only if it came no earlier, and no commit has deleted from that storage.

**What lost.** A copy could count as a deletion, without a new field. But that counter also decides who may see a table's extent and its past. Comparing the ids of the load and of the storage needs nothing stored, but cannot tell a copy from a table that the load itself created.

**Cost.** One number in each table's entry. A restore asks about loads from before a copy even if the copy kept their rows. A copy that an earlier release made is not known as one.

**Test.** `RestoredLabelsTest.testCopyOfATableIsNoEvidenceOfAnEarlierLoad`: three of its four scripts failed without the fix.
