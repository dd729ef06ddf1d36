# A read-only block moved a lasting sequence

**Found by** an independent test of transactions, which saw it once.

**How it showed.** A temporary table's default drew from a lasting sequence. A read-only block stored a higher number in that column, and the sequence then went on from there.

**Cause.** A commit moves a sequence past the values that were given to its columns. Only `nextval` and `setval` asked whether the block may write.

**Fix.** A value that would move a lasting sequence fails with 25006. PostgreSQL stores it and leaves the sequence alone, but keys here rely on a sequence having passed all stored values.

**Test.** `TransactionsTest.testReadOnlyBlockWritesOnlyTemporaryTables` failed without the fix.

**Cost.** Such an `INSERT` reads the sequence's position.
