# One spill under a disk quota ended all history

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** A reader ran a query that spilled until a quota of btrfs stopped it. The cluster then gave up a history of a few kilobytes.

**Cause.** After a write had met a quota, the survey of the disks reported no free space for 20 s, but forgot the scratch files after two. On a disk without room, any history counted as worth giving up. A lack of inodes looked the same.

**Fix.** Each node remembers the most that it lately had on its disk (`QuotaEstimate`). The sum over the nodes that share the disk is the size of the quota, and what is not lasting of it is room. A file that cannot be created counts as no quota. History below a twentieth of the wanted space stays, unless the disk takes no write at all. The first fix lacked that exception, and `SickWorkerTest` showed that a dropped table then kept its room.

**Test.** `DecisionsTest` and `WatchedDiskTest` cover the rules, and use the new fields, so they were not run without the fix. The original case has a real quota.

**Cost.** After a quota was met, history gives way up to 50 s later than before.
