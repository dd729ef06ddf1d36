# A volatile function did not see its statement's writes

**Found by** an independent test of 7e613a31.

**How it showed.** `UPDATE tickets SET place = next_place()` stored 1, 1, 1, where PostgreSQL stores 1, 2, 3.

**Cause.** Every body is inlined, and so reads its statement's snapshot. PostgreSQL gives a volatile function a new one at each call.

**Fix.** Such a change fails with 0A000 wherever the answers can differ, and its hint names `STABLE`. `VolatileReads` finds the calls that lead to a volatile function which reads the changed table, or for an `UPDATE` a changed column.
`VolatileReadCheck` then decides by what the statement did:

- A change of one row is right if the call only computes its values, as in `INSERT INTO tickets VALUES (4, next_place())`.
- If the call helps to choose the rows, the statement's query runs once more after that write, and must find no other row.
- A call that PostgreSQL evaluates once, such as `(SELECT f())`, is right for any number of rows. One in `RETURNING` is right for none.

An `UPDATE` or `DELETE` that has waited for a lock, and calls a volatile function that reads a table, tests its rows again on the latest tables. The function so sees the commit that it waited for.

| option | verdict |
|---|---|
| write row by row | Each row would cost a round to the workers, and the result depends on an order that PostgreSQL does not promise |
| refuse every volatile function that reads the table | Functions are volatile by default, and most such statements write one row |

**Tests.** Without the fix, all 14 refusals of `VolatileReadsTest` failed, and so did `LockWaitsTest.testVolatileFunctionSeesWhatItsStatementWaitedFor`.

**Cost.** A change of several rows is also refused if its function would have read none of those very rows.

The case `functions-and-views.sql` has a block of this name.
