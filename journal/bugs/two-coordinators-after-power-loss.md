# After a power loss, two of three coordinators serve nothing (open)

**Shown by** `two-coordinators-after-power-loss`: all nodes but one coordinator start again, and the other two wait for it.

**Found by** the review of 2ac506ec.

**Cause.** They cannot know that their disks are current. Take two runs, in both of which coordinator-1 is down for a while, and at the end 3 stays away:

1. Nothing is committed meanwhile, and the power fails.
2. Coordinators 2 and 3 commit a change, which is acknowledged. The power fails, and 2 comes back on a copy of its disk from just before.

Coordinators 1 and 2 have the same bytes in both. A rule that lets them serve in the first does so in the second, where one old disk then loses an acknowledged change.

Other nodes are no way out as things are. They note the version every ten seconds, so a change within the last ten leaves no trace there. Rows are a trace of a load, but the same as an aborted load leaves,
and a `DROP`, a `TRUNCATE`, `system.append` or a `REVOKE` leaves none. To be a witness, a node would have to sync each version before its commit is acknowledged, and a start would have to hear from enough of a
fixed set of such nodes. That is what a coordinator is; and with five, a cold start still waits for all, because the rule does not count on how few disks are old.

**Fix.** None. Start an empty replacement for the missing coordinator, or [force a recovery](../../docs/failures.md#forcing-a-recovery). If both disks are the ones that the coordinators stopped with, that loses nothing, since every commit is on two of the three.

**Test.** `PowerLossTest.twoOfThreeServe`, an expected failure.

**Cost.** No service until the third is back, or an operator acts.

**Attacked.** Someone who did not write this checked the argument, and looked for a way round it. Both runs stay within the promised faults. A mark of a clean stop, or of who was in the quorum, is the same in both.
A file's inode or times give a copied directory away, but not a snapshot of a disk. `QuorumRejoinTest.withoutTheRuleAnOldDiskLosesACommit` shows the loss with real servers.
