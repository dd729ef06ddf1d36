# Gateways that were paused in turn did without locks

**Found by** an independent test of the new locks, before their release.

**How it showed.** With gateways paused for 4 to 5 s in turn, transactions that lock in one order got 44 times 40001 beside 79 commits.

**Cause.** A deposed keeper replaced no silent successor for 30 s, and granted its own requests instead. That rule keeps two gateways that cannot reach each other from taking turns. It took every deposal for such a cut.

**Fix.** A gateway holds back only after two deposals between which no other keeper has answered it.

**Test.** `GatewayLocksTest.testDeposedKeeperReplacesASilentSuccessorButDoesNotTakeTurnsWithIt` failed without the fix. The case is `faults/cases/gateways-in-turn-lose-locks`.

**Cost.** Across a real cut the keeper changes twice more, and locking stands still for up to 5 s each time.
