# A waiter with a volatile call read later rows everywhere

**Found by** an independent test of the new locks, before their release.

**How it showed.** An `UPDATE` or `DELETE` with `random()` in its condition, or with a volatile function that reads a table, saw the holder's changes in all its joins and subqueries. In PostgreSQL only the function sees them.

**Cause.** A function is inlined as text, so the plan did not tell its scans from the statement's own.

**Fix.** In a change, a volatile body gets a condition that is always true. The translator notes its scans in `RecheckMarks`, and only those read the latest rows, unless they lie in a subquery that is evaluated once.
A statement that chooses by chance chooses again among the rows that it saw, with its other scans on the first snapshot.

**Left.** A subquery among such a function's arguments counts as part of its body.

**Test.** Six statements of `LockWaitsTest.testOnlyAVolatileFunctionSeesTheHoldersOtherChanges` failed without the fix.

**Cost.** None.
