# A query waited for ever for a hung disk, once the other replicas had failed

**Shown by** `faults/short`, several times, and at last in CI on a quiet machine at 1f1b17e1. A large grouping gave no answer in 180 s while one of three disks was frozen, though other such groupings ended.

**Wrong guess.** It had been put down to [starvation](large-query-starves-under-load.md). A trace of the scheduler showed large queries getting their share, and ending within 50 s on a loaded machine.

**Cause.** The same trace had one line that said "one user may take only half of the free space". Two such groupings on two workers need about 2 GB of scratch files on each, and the check's disks have 4 GB.
One worker refused a task so in three of nine runs. If both do, the task goes to the last resort, which is the hung worker. Hedging then found nobody, since a replica that had failed
was asked again only once *all* had failed, and a hung one never does. Any passing failure of the two others had the same effect. A copy of the check with disks of 2.8 GB showed that very silence in one of three runs. The log of the run in CI was not kept, so its cause is inferred.

With a dead third worker the query would have got 53100, though it fits by itself. The refusing worker also dropped every other query's shuffle files, which they then had to make again.

**Fix.** `RetryRounds` now holds the rule for asking replicas again, which was spread over `Dispatch`.

- When only a silent replica is left, the others get another round every 2 s. If they gave an error of the query's own, that is thrown after a minute. Silence alone still fails no query.
- A worker answers `Crowded` if the user's other queries held over a fifth of the room. It drops only the refused query's shuffle files. Such a task gets five more rounds, after pauses that double from 2 s. Any other 53100 gets one.

**A first fix was too weak.** On disks of 2.8 GB it was silent again. A task that waits for a hung disk still reports about once a minute, and each report restarted the minute's patience.
That task also held its shuffle files on the sound workers. Now only a new failure restarts the patience, and a task that waits for room does not go to the last resort.

**Test.** `RetryRoundsTest.testReplicasThatFailedAreAskedAgainWhileTheLastOneHangs` hung without the fix. The tests of `Crowded`, there and in `UserShareTest`, do not compile without it. `faults/short` is unchanged, and passes. The copy with disks of 3.3 GB passed both of its runs.

**Cost.** Two oversized queries side by side, or one beside idle cursors that hold the room, get their 53100 up to a minute later.

**Left.** With 2.8 GB, where one such grouping barely fits, one of two runs still failed. Two groupings each kept a shuffle file on one worker and crowded each other out in turn, for over 180 s
(`crowded-queries-hold-each-other-up`). The rounds are bounded for each task, but not for the query. A rule by which the younger query gives way was not built.
 A stage reads its tasks one after another, and notices a failure only at that task's turn. So one retry can double a stage's time.
