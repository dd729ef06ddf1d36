# The watchdog ended a start that was slow but sound

**Shown by** finding 13 of the [promise check](../promise-check.md): in `faults/check`'s `rolling_restart`, seed 5105, a coordinator on starved cores exited with "no progress for 60 s". It came with the net for `start-that-hangs`.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** The watchdog goes by the processor time of the starting thread, which slept while ZooKeeper's thread replayed the log.
That log of 12,044 transactions replays in 0.4 s in a plain process. Why it took over a minute there, under libfaketime and beside other clusters, is not known.

**Fix.** The starting thread polls while ZooKeeper starts. ZooKeeper keeps its own limit of two minutes, as at 2ac506ec.

**Test.** `StartWatchdogTest.soIsOneThatWaitsForZooKeeperToReplayALongLog`, which fails without the fix.

**Cost.** If ZooKeeper's own start hangs, the node ends after two minutes with an error, and without a dump of its threads.
