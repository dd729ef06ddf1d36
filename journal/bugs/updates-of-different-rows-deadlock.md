# Large updates of different rows deadlocked

**Found by** an independent test of the new locks, before their release.

**How it showed.** Two blocks each tagged 40,000 rows of their own by `UPDATE ... FROM`, and one got 40P01.

**Cause.** The workers do not say which rows they have changed, so the gateway runs the statement's query again to find them. It did so only for a plan that surely gives the same rows twice, and otherwise locked all rows. A join or a scalar subquery is not such a plan.

**Fix.** It runs any query without a volatile call again, and checks the answer: the rows must be as many as were changed, and all be gone from the transaction's own view. Only otherwise does it lock all rows.
It also computes their new ids by the workers' shift, so a waiter follows these rows and need not run again whole.

**Test.** `LockWaitsTest.testChangeByWorkersLocksAndFollowsOnlyItsRows`, whose two statements failed without the fix.

**Cost.** Such a change of up to 131,072 rows runs its query twice, and one more over the table's ids.
