# A COPY read an old snapshot

**Found by** an independent test of transactions.

**How it showed.** After two transactions had deleted different rows of one table, a `COPY` in the open one got 23505 for a key that was gone.

**Cause.** `COPY` and `CALL` passed over any snapshot with which the load might conflict.

**Fix.** Every `READ COMMITTED` statement reads the latest snapshot. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `StatementSnapshotsTest.aCopyMayUseAKeyThatAnotherHasJustDeleted` got 23505 without the fix.

**Cost.** A real conflict now fails the `COPY`, and not the later `COMMIT`.
