# A purge made a sound worker lose its tiles

**Mended.** An independent test of moves and merges found it at 7e613a31. After a reload by `TRUNCATE` beside a feed, one worker purged deleted rows and the others did not. Most tiles then lacked a healthy replica, and after 90 s that worker lost all its tiles.

The purged layer could not answer the retired log's last version. The worker copied that from a peer again and again, and each time threw the copy away as covered by its own layer. The controller took it for unable to fetch.

The cause, the fix and the cost are those of [the snapshot that a move left behind](move-loses-a-snapshot-of-a-truncated-table.md). `RetiredLogTest` also asserts that the worker which purged counts as healthy. Without the fix it failed at its earlier assertion, for the same reason.
