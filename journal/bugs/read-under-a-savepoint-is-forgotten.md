# A table that was rebuilt through the client still lost a load

**Shown by** `ALTER TABLE t RENAME TO o; CREATE TABLE t ...; SAVEPOINT s; SELECT ... FROM o; ROLLBACK TO s`, another session's load, and then `INSERT ...; DROP TABLE o; COMMIT`. Both succeeded, and the load was gone.
So it was when a table was read after `RENAME COLUMN` or `SET DEFAULT`, and then dropped or truncated. In PostgreSQL the load waits for the `ALTER`. Found by an independent test of scripts and swaps, in [an earlier fix](copy-swapped-by-rename-loses-a-load.md).

**Cause** Going back to a savepoint forgot the read, though the client keeps the rows. And a read counted only if the table had another name.

**Fix** It counts after any alteration, even one that changes nothing, and is remembered as long as that alteration stands.

**Test** Four more cases of `IsolationLevelsTest.norHoweverItWasCopiedOrIsReplaced`, and two of `aCopyThatHasTheLoadIsNoConflict`.

**Cost** Those transactions fail with 40001 if others write between the read and the removal. A comment counts as an alteration too, though PostgreSQL would let that load be destroyed. Speed was not measured.

**Attacked** by an independent test, at eaeeb9e7. Ran 14 transactions that alter and read a table (savepoints, a failed query, a cursor, alterations that change nothing), with and without another session's load; all 11 that drop or truncate it got 40001 and kept the load, and none was refused without a load or for INSERT, UPDATE or DELETE.
