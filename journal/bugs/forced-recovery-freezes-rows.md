# A forced recovery froze rows

**Found by** an independent test.

**How it showed.** A forced recovery lost an update. Every later change of that row failed with 40001, until the catalog had passed its old version.

**Cause.** The lock table remembered that the row had changed in a version of the history that was given up, so every snapshot seemed outdated.

**Fix.** A keeper that learns of a forced recovery ends its term. The next one starts with no memory of changes.

**Test.** `GatewayLocksTest.testChangeThatAForcedRecoveryHasLostOutdatesNothing`, which failed without the fix.

**Cost.** None.
