# A loader changed the rows that waited for a table which he may not write

**Shown by** the case `loader-plants-rows-in-a-staging-table`: he put his name into the table of wardens that a policy reads, and then read the rare nest.

**Found by** an independent test of the fixes to rights.

**Cause.** The first fix of staging tables gave one to the role `loader` unless its target had row security. It assumed that loaders may write to every other table, and another fix had just ended that.

**Fix.** A staging table always belongs to the loading user. The client no longer guesses who else may write to the target.

**Test.** `StagingTablesTest.testOtherLoadersCannotChangeWaitingRows`. Without the fix, the changed row was published.

**Cost.** Two loaders can no longer share one load.
