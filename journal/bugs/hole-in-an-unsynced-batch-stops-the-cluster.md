# A hole in an unsynced batch of the catalog's log stops the cluster (open)

**Found by** an independent test of the operator's tools.

**How it shows.** The power fails while all three coordinators sync a batch of several records. One page inside a long record does not reach their disks, and the later pages do. Nothing of that batch was acknowledged, yet no coordinator starts until somebody gives `--force-recover`.

**Cause.** `LogFile.hasTornTail` takes bad bytes for a torn end only if no later record is whole.

**Why it is open.** No fix was tried. Taking every page of zeros for a torn end would be wrong: a synced page that a disk has lost looks the same, and the coordinator would then vote without changes that it had acknowledged.
The log must say how far it had been synced, for example in each batch's first record, or in a small file beside it.

**Test.** `faults/cases/hole-in-an-unsynced-batch-stops-the-cluster`, which depends on timing.
