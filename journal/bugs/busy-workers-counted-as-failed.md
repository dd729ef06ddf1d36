# Workers that were merely busy failed a query

**Shown by** reading; it has no case. Three replicas that had too many tasks for half a second gave 58000.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A full worker answered as a broken one does, and a dispatch gives those two more chances of 250 ms.

**Fix.** It answers `Busy`, which is waited for, for five minutes at most, since its tasks may be waiting for the asker's; then the error is 53000. Each task that waits for a peer still holds a thread, of which a worker takes 4,096, and 256 more for each user who has fewer.

**Test.** `DispatchTest.replicasThatAreAllBusyAreWaitedFor`.

**Cost.** A new outcome in the protocol between nodes.

**Attacked.** Someone who did not write the fix sent 80 queries at once to seven workers whose limit was lowered to 16 tasks. There was no 58000, but [they held each other up](full-workers-hold-each-other-up.md).
