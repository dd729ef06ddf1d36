# A node that was stopped while it rehearsed left the miniature cluster's files

**Cause.** The rehearsal noticed the stop only when the node was closed, and the process ended before the miniature had deleted its directory. The next start did delete it.

**Fix.** The rehearsal is one of the things that a stop asks to finish, and waits for within `--grace`.

**Test.** `DressRehearsalTest.testStoppedNodeLeavesNoRehearsalBehind`.
