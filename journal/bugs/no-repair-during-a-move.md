# No dead worker was rebuilt while a move ran

**Shown by** `no-repair-during-a-move`: 153 s after a worker died during a slow drain, 409 tiles still lacked their third replica.

**Found by** the review of 2ac506ec.

**Cause.** `TileMover` kept the controller's thread for as long as the copies took, and only that thread gives workers up. The rebuild that followed was throttled too.

**Fix.** While a move waits for copies it keeps asking the `FailureDetector`. When a worker is given up, it cancels its copies and fails, and is planned anew; a caller of
`drain` or `rebalance` just goes on waiting. Every move first takes, at full speed, the tiles of workers that were given up. A worker abandons a throttled fetch
that is cancelled, which would otherwise keep its threads from the repair. Copying in slices of some seconds lost, since one part is one stream and may take hours.

**Test.** `HealingTest.aDeadWorkerIsRebuiltDuringAMoveThatNeverEnds` and `theTilesOfAWorkerThatDiesWhileItIsDrainedAreNotThrottled`.

**Cost.** A move that gives way may have to copy everything again. A rebuild ignores the throttle and the limit on how many workers fetch, so queries feel it more; not measured.

**Attacked.** During a drain at 1 MiB/s under loads, someone who did not write the fix wiped one worker, which was whole after 7 s, and paused another, whose tiles were rebuilt after 101 s. The drain then ended, and no load failed.
