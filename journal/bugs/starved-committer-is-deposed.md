# A starved committer was deposed every few seconds

**Shown by** `faults/feed --editors --episodes committer_is_paused` with [all ten nodes on one core](../one-commit.md#why-a-starved-feed-ended-only-79-writes). The role went on moving after the last pause, and each move put every load in doubt.

| cause | fix |
|---|---|
| A call was abandoned once another route had won the race of two probes. All routes to a slow gateway are equally slow, so the winner was random. A commit then fell into doubt, and a call for a lock counted as failed. That is why repeating only the calls that had timed out did not help | The call leaves its route only if a probe on that very route goes unanswered for the monitor's patience (`RouteTrial`) |
| One failed call for a lock deposed the keeper | The call is repeated for 15 s while the keeper answers its probes |
| A challenger that was as starved deposed the committer after one silence | One whose own catalog takes over 250 ms must find it silent in four challenges in a row. That adds three rounds to a real failure, and only while the catalog stays slow |

| build, with seed 50806 | moves after the last pause | writes that ended | the slowest, s |
|---|--:|--:|--:|
| before | 8 | 40 | 122 |
| with the first two fixes | 4 | 60 | 125 |
| with all three, twice | 2; 0 | 44; 42 | 127; 126 |

Every run passed the judge. The two moves that remained were for epochs that stood still for a second.

**A wrong guess.** We took the moves for the cause of the collapse. They were not: without any, writes still took two minutes. Ten cold JVMs share the core there, so that is about 12 s of CPU for each, and plain queries took 20 to 45 s. Nobody has profiled what they do in that time.

**Tests.** `FailedLockCallTest` fails without the second fix. `RouteTrialTest` covers the first as a rule, without sockets. Only these runs show the third. A gateway now logs whom it challenges, and on which verdict.
