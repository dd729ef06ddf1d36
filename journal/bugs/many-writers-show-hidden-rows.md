# A staging table showed the rows that its target hides

**Shown by** the case `many-writers-show-hidden-rows`: every reader could read the rare nests during a `--writers` load, and for good after a failed one.

**Found by** an independent test of rights.

**Cause.** The staging table was a bare `CREATE TABLE LIKE`, with the default privileges and no row security.

**Fix.** The transaction that creates it also revokes the default grants, and turns on row security without a policy. It does so for every target, since a target may get a policy while its rows wait.
The table belongs to the loading user, and one of that name which another role has made is refused. At first that held [only for some targets](loader-plants-rows-in-a-staging-table.md).

**Test.** `StagingTablesTest.testWaitingRowsAreHiddenFromThoseWhomThePoliciesBind` and `testHiddenRowsDoNotGoIntoATableThatAnotherHasMade`. Without the fix, a reader got the row, and the load filled the other role's table.

**Cost.** A few more statements for each load. All machines of a load must use one user.
