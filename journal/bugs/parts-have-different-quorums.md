# A load was acknowledged though only one replica had all of it

**Mended.** An independent test of full disks found it at 7e613a31. A transaction wrote two parts while disks filled up. One worker had room only for the first, and another only for the second. The commit was acknowledged, the third worker lost its disk, and the table gave 58000 for good.

**Cause.** `ReplicaTally` counted a quorum for each part alone. Reads, checkpoints and repairs all need a whole change on one worker. Any large `UPDATE` has two parts, and so has a transaction that reads between two writes.

**Fix.** A replica counts for a tile only if it has every part of the load there. The wait for the quorum, the refusal and the check at the commit point all use that one count, and so does the joint quorum of a cutover.

**Test.** `ReplicaTallyTest` spreads two parts over three replicas so that each part has two. Without the fix the load counted as saved, and as savable after two replicas had refused different parts.

**Cost.** Such a load is now refused, with 53100 or 58000.
