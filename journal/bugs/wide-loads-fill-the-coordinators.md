# Loads into wide tables ran the coordinators out of heap

**Shown by** `wide-loads-fill-the-coordinators`: transactions that add a row to each of 100 tables of 32 numbers gave coordinators of 384 MiB an `OutOfMemoryError`, and the load 08007.

**Found by** the review of 2ac506ec.

**Cause.** Each commit wrote the sketches of all its tables again, up to 4 MiB. What kept those bytes was bounded only by counts: 64 spare versions, any number of pinned ones, and ZooKeeper's last 500 transactions.

**Fix.** Bounds in bytes, whatever the bytes are of. `BoundedDatabase` keeps 8 MiB of recent transactions. Each coordinator measures its tree (`CopyMonitor`) and raises the flags of `CatalogSpace`: beyond a twelfth of its heap
loads leave the statistics alone, which then cost nothing, since large ones have a chunk of their own. Beyond a sixth it deletes the spare versions itself, and commits that add anything wait, and after 15 s get 53400.
With a quarter, a coordinator of 256 MiB still ran out under pinned views of 3 MB each. The controller now keeps no rules or statistics of old versions (`Retention`).
Counting bytes in the commits would have spared the flags, but every trim would then conflict with every commit, and the limit would not follow the heap.

**Test.** `CatalogSpaceTest`, `BoundedDatabaseTest`.

**Cost.** One more read of the catalog for each commit, and ten a second for each coordinator; not measured. A follower that is more than 8 MiB behind is sent the whole tree. Statistics miss the loads that come while the catalog is crowded.
Pins that hold a sixth of the heap stop all loads until they end. Format: `TableIndex.statistics_chunk`. Earlier builds do not know it, and must not trim beside this one.

**Not confirmed by the case.** Run again on a machine that was overloaded, it ran out of time and gave no verdict.

**Attacked.** Someone who did not write the fix ran three writers into 40 wide tables, beside changes of the layout, with coordinators of 384 MiB of which one was killed. In 68 slow loads none failed, and no snapshot of the catalog passed 35 MiB.
The [records of labels](labels-of-many-tables-fill-the-catalog.md) could still fill it, which is mended. So are the [chunks of a large commit](early-chunks-of-a-dead-writer.md) whose gateway dies half way.
