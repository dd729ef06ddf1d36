# A nearest-neighbour subquery read later rows after a wait

**Found by** an independent test of the new locks, before their release.

**How it showed.** An `UPDATE` that had waited stored a name that was committed after it began.

**Cause.** `RecheckPlanner` did not follow the target's ids through a `NearestJoin`, so all scans read the latest rows.

**Fix.** It follows them through that, and through sorts and set-returning functions.

**Test.** A new statement of `LockWaitsTest.testWaiterTestsAgainOnlyTheRowsThatItFound` failed without the fix.

**Cost.** None.
