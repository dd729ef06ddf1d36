# Two statements that PostgreSQL accepts were refused

**Found by** an independent test of clients and transactions.

| how it showed | cause and fix |
|---|---|
| A `READ ONLY` block got 25006 for changing a temporary table's rows. | The mode was checked before the table was known. Temporary tables and sequences are now exempt, and each draw checks its own sequence. |
| A default got 42P01 for the sequence of another column of its new table. | Defaults were bound before those sequences were made, and now are afterwards. |

**Tests.** `TransactionsTest.testReadOnlyBlockWritesOnlyTemporaryTables` and `testNewTableNamesItselfAndItsSequence` failed without the fixes.

**Cost.** None.
