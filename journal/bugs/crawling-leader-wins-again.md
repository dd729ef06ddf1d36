# A crawling leader of ZooKeeper won its own succession

**Found by** `outages/stalls`, seed 81003. Under `leader-slow`, which stops the leader for 0.9 s of each second, requests waited up to 13.6 s.

**Cause.** Both followers left the leader after 0.6 s, as they should. But an election takes 0.2 s, and the leader woke just before its end. It had the longest log and the highest number, and so won.
The followers then left it twice more, the last time one after the other, and had no departure left. [An earlier entry](../faults-within-two-seconds.md#a-leader-that-is-silent-or-crawls) had expected this, and had dropped the remedy because two runs did not show it.

**Fix.** A server that has just lost the lead stays out of the election for 0.5 s. The others cannot tell that from a slow server, so it is safe.
It costs that half second if they need its vote, as when one of three coordinators is down already.

The followers could have refused it their votes instead. That was dropped on paper: if they need it after all, both sides must send their votes again, and ZooKeeper does so only when it has heard nothing for a while.

**Test.** `EmbeddedZooKeeperTest.testDeposedLeaderLetsAnotherWin`. It fails without the fix. In four more runs of that fault, the longest wait was 1.7 s; [two others](../stalls-with-cores-of-their-own.md) showed another limit.
