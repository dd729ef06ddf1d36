# A reservation kept the workers' logs until none could start

**Mended.** An independent test of full disks found it at 7e613a31. A client held `system.reserve()`, as a load from many writers does. Beside a feed, a table that was made since got a row now and then. After a crash, all three replicas failed to start with `OutOfMemoryError`.

**Cause.** Tables that are newer than a reservation get no checkpoint for up to 512 changes, since merging them would be wasted work. Each of their records kept a file of 4 MiB, and a start put all those files on the heap.

**Fix.** The reservation is left as it is, because a long transaction or an absent controller keeps records in the same way. The log is compacted, and its replay is bounded.
[The log that grew](log-grows-until-a-worker-cannot-start.md) has both, with their cost.

**Test.** `LoggedSegmentsTest.testLastingRecordsDoNotKeepTheirFiles` and `testLogThatIsLargerThanTheHeapIsReplayedByTurns` keep small records between those of a feed. Without the fix all files stayed, and the start held all their records in memory.
