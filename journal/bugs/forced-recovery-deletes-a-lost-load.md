# A forced recovery deleted the rows of a lost load that had begun earlier

**Shown by** reading, and then by the test. The rows of commits that a recovery loses are promised to stay, in case the missing copy is found.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Only parts with ids that the surviving copy had not yet given out were spared. A load that was open when that copy stopped has earlier ones, and was taken for aborted.

**Fix.** The ids are spared from the oldest write that the copy shows as open. It shows them for ten seconds after its quorum forms, and a forced start reads them at once.

**Test.** `CopyPinsTest.aForcedRecoveryKeepsThePartsOfWritesThatWereOpenSinceALostCopyMayHaveCommittedThem`.

**Cost.** What other loads stored while that write was open may keep its space too.

**Attacked.** Someone who did not write the fix read it, and forced recoveries under loads, after which reads and loads worked. None of those recoveries lost a commit, so the sparing itself was not tried.
