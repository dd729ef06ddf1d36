# A hole in an unsynced batch of the catalog's log stopped the cluster

**Found by** an independent test of the operator's tools.

**How it showed.** The power fails while all three coordinators sync a batch of several records. One page inside a long record does not reach their disks, and the later pages do. Nothing of that batch was acknowledged, yet no coordinator started until somebody gave `--force-recover`.

**Cause.** Bad bytes counted as a torn end only if no later record was whole. Nothing said how far the log had been synced.

**Fix.** `SyncMark` writes the last synced transaction into the log's own header, in a field that ZooKeeper leaves unused. Bad bytes beyond the mark are a torn end. A log is now synced before the next one begins, so only the last can have such an end.

| option | why it lost |
|---|---|
| Take every page of zeros for a torn end | A synced page that a disk has lost looks the same |
| A small file beside the log | Unsynced, it is half a minute old after a power loss. Synced, it doubles the syncs of every commit |
| A mark only for batches of several records | Its page can be among those that the power loss drops |
| A field in each record | ZooKeeper reads whatever follows a transaction as its digest |

**Cost.** Each sync writes one page more. In a bare loop of appends, by turns, the median sync took 0.19, 0.15 and 0.17 ms without that, and 0.19, 0.18 and 0.20 with it. And each new log takes two more syncs. After a power loss the mark may lack the last synced batch, so damage within that batch passes for a torn end, as damage to the last record always did. The logs of earlier releases have no mark, and keep the old rule.

**Test.** `SyncMarkTest.testHolesInAnUnsyncedBatchLeaveAllSyncedRecords` failed without the fix. Its first form passed, since its holes always took a record's last byte, which ZooKeeper [takes for the end](zeros-end-the-catalogs-log.md). The case of this name in `faults/cases` holds.
