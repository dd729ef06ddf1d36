# A timeout ended an older cursor

**Found by** an independent test of transactions.

**How it showed.** A statement timed out under a savepoint. After `ROLLBACK TO`, a `FETCH` from a cursor that was declared earlier failed with that statement's 57014.

**Cause.** `Cancellation` stopped all open queries but those of cursors `WITH HOLD`. It assumed that an error ends the transaction, which savepoints had made untrue.

**Fix.** Every declared cursor hears of a timeout or a cancel request only while it is read.

**Test.** `CursorCancellationTest`, which failed with 57014 without the fix.

**Cost.** If a client stops reading in the middle of a `FETCH`, a cancel request no longer frees that cursor's query. Ending the session does.
