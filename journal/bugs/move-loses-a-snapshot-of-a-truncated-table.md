# A move left a named snapshot of a truncated table behind

**Mended.** An independent test of moves and merges found it at 7e613a31, without any fault. A feed appended while a `TRUNCATE` and refill was open. History expired, and a `DELETE` was purged. After a growth from three to six workers, an older named snapshot gave 58000.

**Cause.** A truncation spares the loads that commit while it is open, so the retired log and its successor share their versions. The horizon kept the named version, but not the retired log's last one, and a purge of the successor made that unreadable.
Repairs and moves copy a log at its last version. So no worker seemed to hold the retired log, nobody was asked to copy it, and the only copies went with their tiles.

**Fix.** `Retention` keeps each retired log's last version in the horizon for as long as the log is kept.
Copying each named version instead would keep fewer rows, but the trimming of logs, the health of replicas and garbage collection would all have to know of them.

A layer that release 0.3 has already purged in this way still cannot answer that last version. Where a worker reports such a layer, repairs and moves also copy the newest named version, and a cutover waits for it.

**Test.** `RetiredLogTest` purges the successor under the controller's horizon, and makes the copies that the controller plans. Without the fix the taker held the snapshot at no key. A second case purges as release 0.3 did, and the tile then cut over to an empty worker.

**Cost.** Rows of the shared versions that are deleted later stay in an archive until the snapshot is released.
