# A COPY read an old snapshot

**Found by** an independent test of transactions.

**How it showed.** After two transactions had deleted different rows of one table, a `COPY` in the open one got 23505 for a key that was gone.

**Cause.** `COPY` and `CALL` passed over any snapshot with which the load might conflict.

**Fix.** Every `READ COMMITTED` statement reads the latest snapshot. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `StatementSnapshotsTest.aCopyMayUseAKeyThatAnotherHasJustDeleted` got 23505 without the fix.

**Cost.** None is expected.

**What the first fix broke.** The old snapshot had let a loader's sample outlive a change of its table, as `ReservationTest` showed. A `COPY` that meets a real conflict now drops the earlier writes and goes on at the latest version. The transaction's next other statement, or its `COMMIT`, fails with 40001.
