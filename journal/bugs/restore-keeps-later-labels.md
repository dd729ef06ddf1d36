# A restore into the same cluster kept later labels without a word

**Found by** an independent test of backups, by reading.

**How it showed.** The tables were dropped and restored. A load from after the backup was sent again, and got 23G01, though its rows had gone with the old table.

**Cause.** A label says that its load once committed, and not that its rows still exist. That is so after a `DELETE` too.

**Fix.** A full restore now names the labels that the backup lacks and whose tables are gone. It does not forget them.
Forgetting lost because "a label loads once" is a guarantee, and a dropped table proves nothing: its rows may live on in a copy, or come back by `system.restore_table`. A feed that is still running would also be set back, and fail.

**Test.** `RestoredLabelsTest.testLoadsThatCameAfterTheBackupAreNamed`. Without the fix there was no remark.

**Cost.** One more read of `system.loads` in a restore.
