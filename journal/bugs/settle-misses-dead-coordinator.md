# `settle` agreed beside a coordinator that could not vote

**Shown by** `settle-misses-dead-coordinator` and `settle-with-a-coordinator-that-cannot-vote`, also with `--killed`: it exited with 0 just after a coordinator's death, or while its disk hung, and stopping another ended all service.

**Found by** the review of 2ac506ec.

**Cause.** A coordinator was up for as long as it had a session with the catalog. That outlasts it by 10 s, and needs neither its own server nor its disk.

**Fix.** `system.coordinators` commits a write and then asks each one (`CoordinatorHealth`). It is up only if it answers that it is in the quorum, has synced that write, and is not stopping.
For `/ready` and the alerts, each also watches itself (`VoteWatch`), and is sick after lagging for 10 s.

**Test.** `CoordinatorHealthTest`, `VoteWatchTest`.

**Cost.** Reading that view takes a write and a call to each coordinator, and 5 s beside a silent one. A gateway that cannot reach a coordinator shows it as down. Protocol: `control/Vote`.

**Attacked.** Someone who did not write the fix killed, paused, cut off and filled one or two of five coordinators. `settle` refused 14 s into each of 17 such faults and named just those, and agreed within 5 s of their return.
