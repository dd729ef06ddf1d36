# One spill under a disk quota stopped the coordinators

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** A whole cluster lay under one quota. A query spilled until it was met, and the coordinators could not write their logs and exited.

**Cause.** All that kept room for the catalog went by the free space, which does not show a quota, and a failed write ended a coordinator for good.

**Fix.** A coordinator whose disk is full stops its ZooKeeper server, answers no other coordinator, and starts the server again from its files once it can write, by the rules of any start. A node that has met a quota remembers the room for ten minutes, so one user then gets half of it.

Finding the quota beforehand lost. No call reports all kinds, and a probe that allocates fills the disk just as the query does. Retrying the write lost too, since the stream of ZooKeeper does not say how much of it was written.

**Test.** The case `full-disk-stops-the-coordinators` in `faults/cases`, which shows the bug at 128b8ce3, and `WatchedDiskTest` for the remembered room.

**Cost.** The first spill that meets a shared quota can still stall all statements until the coordinators are back.
