# A stalled disk of the catalog backdated a load

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** While the disks of the coordinators stalled, queries passed a load whose time was already set. The load was in no period, and a time had a row that a later query had lacked.

**Cause.** The times relied on reads that wait for the last proposal. Release 0.5 let reads wait only for the last commit, and no test tied the two together.

**Fix.** The read index includes the last proposed version, but no other proposed write. See [the design](../versions-and-times.md).

**Test.** `PeriodsByTimeTest`, which failed without the fix, compares each time with a query that began after it. It stalls no disk; the original case does.

**Cost.** A new statement waits for a commit that is being synced, however long that takes.
