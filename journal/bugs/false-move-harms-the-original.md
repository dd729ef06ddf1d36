# A false move of most coordinators reached the original's workers

**Mended.** The review of 7e613a31 listed it as never tried. Copies of two of three coordinators, started with `--move` at new addresses, formed a quorum, and the original's worker served them.
Had the originals started again, two catalogs would have given out the same part ids, and collected each other's rows.

**Cause.** The members' addresses were forgotten only if every coordinator had moved.

**Fix.** A coordinator that has moved refuses to start if most coordinators have new addresses, but not all. Forgetting the addresses in this case too lost, since all copies of the catalog must make the same edit.

A crash during `--clone`, between the edit and the record of the location, cloned that copy twice, so that it counted as another cluster's. The coordinator now first writes down the identity that it clones, and skips an edit that it has made.

**Test.** `CopiedClusterTest.testFalseMoveOfAMajorityCannotCallTheOriginalsWorker` and `testCloneThatCrashedBeforeItRecordedItsLocationIsNotClonedAgain`. Both failed without the fix.

**Cost.** Two of three coordinators must move one after the other. A copy of a ZooKeeper that the operator runs is still not noticed, since no directory of Geoquilt's holds that catalog.

**Later.** Two of three can move at once if the third is given another port, since then all have moved. The refusal and the manual now say so, and `testTwoCoordinatorsMoveWhenTheThirdGetsAnotherPort` shows it; no other change was needed. [An external ZooKeeper has its own guard](copy-of-an-external-zookeeper.md).
