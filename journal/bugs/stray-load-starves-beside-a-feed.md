# A load that had lost its call starved beside the feed

**Shown by** [Peak on 400 workers](../where-the-time-goes.md#the-run-on-400-workers), where single loads waited 12, 17 and 35 s, and may each have ended at a cutover. [On 96](../round-trips-of-a-load.md#figures) two waited 3.4 and 8.8 s.
Those runs recorded no load's steps, so **this cause is inferred**. It fits all that is known of them, and the simulation reproduces it.

**Cause.** A load whose call to the committer breaks did not try that committer again, and committed at its own gateway. In those builds a call was [abandoned whenever a relay won a race of probes](starved-committer-is-deposed.md), which needs no fault.
The load then races the committer's 17 epochs a second three times: for the head to settle its doubt, for the counter of ids to open a lease, and for the head to commit. None of the three claimed priority.
An attempt that takes longer than the epochs' interval of 55 ms loses nearly always, and a cold gateway that counts the quorums of 400 workers may well take that long. It wins when something else pauses the feed, as a cutover does.
Its epoch is recorded at its own gateway, and so was not among the committer's.

In the simulation, a gateway whose transactions took 150 ms lost the race for ids for 4.3 s. A large load takes its lease and each part's id in the same race.

**Fix.** The claim that the controller made for a cutover has moved into the catalog, as `CommitPriority`. Any of these writers makes it after four lost races. The feed then pauses for one attempt.
More writers can now die with a claim, and the controller of 400 workers released one only every 10 s. So an epoch that has waited the full 2 s releases it.

A load also tries the committer once more before it commits at its own gateway. On 108 workers that shared a starved machine, a call broke without any fault, and two epochs of the cold second committer then took 6 s.

**A wrong guess.** We suspected the cutovers themselves. Beside four drains and returns on seven workers, no write of a feed took over 0.7 s. With pauses of all workers as well, the longest took 2.8 s, and all of it was the wait for a quorum and a [needless change of the committer](committer-is-deposed-for-a-paused-worker.md).

**Tests.** Each of the five in `StarvedWriterTest` fails without the claim, and `OtherHistoriesTest` has the second try.
