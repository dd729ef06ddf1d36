# A restart forgot how long history is kept

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A cluster that was started with `GEOQUILT_HISTORY=7d` kept one day after a plain `restart`, so six days were due to expire.

**Cause.** The retention was an option of each coordinator, and an unset variable meant one day.

**Fix.** A coordinator that starts with the variable stores it in the catalog, and the controller reads only that. Without the note, the retention that release 0.3 last applied stays, unless that was 0. Saving it in `cluster.properties` lost, since clusters that are started by hand have no such file.

**Test.** `HistoryRetentionTest.testRetentionOutlivesARestartWithoutTheVariable`. It failed for 0 and 7 days while an unset variable meant the default.

**Cost.** Unsetting the variable no longer goes back to one day.
