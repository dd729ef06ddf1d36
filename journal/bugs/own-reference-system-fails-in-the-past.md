# An added reference system failed in the past

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** Under `geoquilt.as_of`, `ST_Transform` to an added SRID failed with XX000.

**Cause.** The lookup was planned with the tables of the past, and ran on a snapshot that lacked them.

**Fix.** `StatementQueries.lookUp` adds them, as every other query does.

**Test.** `RestoreInTransactionsTest.testAddedReferenceSystemWorksInThePast`. Without the fix it failed with XX000.

**Cost.** None that is known.
