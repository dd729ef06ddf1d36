# A staging table showed the rows that its target hides

**Shown by** the case `many-writers-show-hidden-rows`: every reader could read the rare nests during a `--writers` load, and for good after a failed one.

**Found by** an independent test of rights.

**Cause.** The staging table was a bare `CREATE TABLE LIKE`, with the default privileges and no row security.

**Fix.** The transaction that creates it also revokes the default grants, and turns on row security without a policy. It does so for every target, since a target may get a policy while its rows wait.
If the target has row security, the table belongs to the loading user, and one of that name which another role has made is refused. Otherwise it belongs to `loader`, so that several loaders can still share a load.

**Test.** `StagingTablesTest.testWaitingRowsAreHiddenFromThoseWhomThePoliciesBind` and `testHiddenRowsDoNotGoIntoATableThatAnotherHasMade`. Without the fix, a reader got the row, and the load filled the other role's table.

**Cost.** A few more statements for each load. All machines of a load into a table with row security must use one user.
