# A late worker of release 0.1 believed another cluster's segment

**Mended.** The journal had admitted the gap, and the review of 7e613a31 listed it. A test now shows it: a query returned the foreign rows.

**Cause.** [The vote on adopted segments](foreign-segment-of-release-0.1.md) compares the files of one part. Peers that had merged the part had no such file, and their silence counted as a lack of evidence.

**Fix.** A peer also says at which keys its layers have the part's rows. If two do where none bears the file out, the file is set aside like a corrupt one, and the repair copies the rows. It is used after all if the peers have gone by then.
One peer is not enough, since that may be the one with the foreign file. Comparing the merged rows lost: the upgrade commits all of a table's parts as one change, so a merged file cannot tell them apart.

**Test.** `UpgradeTest.testForeignSegmentOfALateWorkerIsNotServedOnceThePeersHaveMerged` failed without the fix.

**Cost.** A late worker copies such rows even if its own were right. A file is still believed if fewer than two other replicas run and none has the part, since nothing can tell it from the cluster's own.

**Why the rest has no fix.** Two clusters whose part has the same ids, types, count and extent have the same catalog entry for it. A lone worker can only serve both files or neither, and refusing would lose every last replica. `testForeignSegmentOfALoneWorkerIsNotServed` is expected to fail.
