# A copy that was swapped in by a rename lacked a load

**Shown by** `BEGIN; ALTER TABLE t RENAME TO t_old; CREATE TABLE t ...; INSERT INTO t TABLE t_old; COMMIT`, with another session's load into `t` before the commit. Both succeeded, and the later `DROP TABLE t_old` destroyed the load. In PostgreSQL it waits for the rename.
A load was also lost to a second `TRUNCATE` or a `DROP` after the first, and to a `TRUNCATE` after the rows were stored by `UPDATE ... FROM` or in a materialised view. Found by an independent test of the core.

**Cause** Only `DROP` and `TRUNCATE` asked whether a copy was complete, and only once. Only `INSERT` and `CREATE TABLE AS` counted as copies.

**Fix** The commit asks it of every table that was copied and renamed. A table stays in `CopiedTables` after a truncation, until its next copy. Every statement that stores rows counts.

**Test** `IsolationLevelsTest.norHoweverItWasCopiedOrIsReplaced` and `aCopyThatHasTheLoadIsNoConflict`.

**Cost** Those transactions fail with 40001, so a table under a steady load cannot be rebuilt in this way until the load pauses. A copy in one transaction and a swap in the next are not guarded, as in PostgreSQL.

**Attacked.** An independent test of the fixes for clients read the renamed table into the client, wrote the rows back, and lost a load in the same way. An independent test of definitions found that too. Any read of a table that the transaction has renamed now counts as a copy.

**Attacked** by an independent test, at e8c06345. 30 ways to copy and swap with a load at each step, and 91 swaps beside inserts, COPY and appends, lost no row but in one contrived script (a TRUNCATE, then a copy of the table into itself); a copy that goes through the client still lost one (`swap-through-the-client-loses-a-load`, mended as said above).

**Attacked** by an independent test, at e78dc49d, before the last mends. Of 35 transactions at both levels, those that read the renamed table by a query, cursor, view, subquery or `COPY TO` got 40001 and a merge caused none, but a load was still lost if the read was followed by `ROLLBACK TO`, or came after `RENAME COLUMN` or `SET DEFAULT` instead of a renaming of the table.
