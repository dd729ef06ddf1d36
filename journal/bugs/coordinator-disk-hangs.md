# With one coordinator's disk hung and another down, statements were silent

**Shown by** `coordinator-disk-hangs`: four queries had no answer in 75 s. For `settle`, see [there](settle-misses-dead-coordinator.md).

**Found by** the review of 2ac506ec.

**Cause.** Two servers that cannot commit still take connections. Each write waited 7 s and lost its connection; the client connected again, which began its time limit anew; and the write was repeated up to 300 times, with other statements queued behind it.

**Fix.** After a write that went unanswered, `ZooKeeperStore` counts as offline until a probe has been committed. All requests then share the one limit of a node that is cut off, and are not sent. A commit that was sent still ends in 08007.

**Test.** `HungLogTest`. In the case, the four queries got 58000 after 18 to 20 s.

**Cost.** One more round trip after a connection is lost under a write.

**Attacked.** Someone who did not write the fix read the probe's races with lost sessions, and cut and paused coordinators under loads: none waited 25 s. No disk was frozen.
