# A shortage that had passed ended all history

**Found by** an independent test of storage.

**How it showed.** Two disks were full in turn, for 4 s each (`disks-full-in-turn-end-all-history`). Or a reader's query spilled on disks that were 70% full (`spilling-query-ends-all-history`). A wrong `DELETE` could then not be undone.

**Cause.** A worker counted as short of space for 20 s after any write had found no room, and its scratch files counted as used space.

**Fix.** A failed write counts only on a file system that has never shown a shortage, as under a quota. The worker's own scratch files count as free.

**Test.** Both cases showed the bug before, and hold now. `WatchedDiskTest` covers both rules.

[Temporary tables and other nodes' scratch files](temporary-table-ends-all-history.md) were mended later.

**Cost.** None is known.
