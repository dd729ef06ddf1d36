# A disk that was full for a moment damaged the catalog

**Shown by** the case `briefly-full-disk-damages-the-catalog`: every later `up` failed.

**Found by** an independent test of power loss and full disks.

**Cause.** A failed write left a stump in the log, and its bytes in ZooKeeper's buffer. The stopping server flushed them again behind the stump. A good record after bad bytes counted as damage, on all coordinators at once.

**Fix.** A server that has failed no longer closes its log. For logs that are already so, bad bytes count as a torn end if the next good record shows that they hide no transaction.

**Test.** The case is a race. `FailedLogWriteTest.testStoppingServerWritesNothingAfterAFailure` and `testRecordThatWasWrittenAgainBehindItsStumpIsATornEnd` force the order, and both failed without the fix. A third test shows that real damage is still noticed.

**Cost.** None.
