# An alteration that was rolled back took the counter back

**Shown by** `BEGIN; ALTER TABLE t ADD w int; SELECT setval('t_id_seq', 500); ROLLBACK`: the `setval` was forgotten, and a number that such a transaction had returned came again. Found by an independent test of the fixes of views and salvage.

**Cause** After the `ALTER TABLE`, the transaction counted on the copy's counter, which an abort discards.

**Fix** It counts on the original's until the commit [carries that over](alteration-forgets-a-setval.md).

**Test** `GivenSerialsTest.norWhenAnAlterationIsRolledBack`.

**Cost** Not measured.

**Attacked** by an independent test, at 5926286a. About 15 transactions with alterations, savepoints, given values and a second session doubled no number, but a rolled-back widening to `bigint` with a `setval` beyond 2^31 now leaves the column exhausted (`rolled-back-widening-exhausts-the-serial`).
