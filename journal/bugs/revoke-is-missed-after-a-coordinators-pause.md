# A REVOKE was missed after a coordinator's pause

**Found by** an independent test of rights.

**How it showed.** A `REPEATABLE READ` statement at a gateway whose coordinator had paused read a table after the `REVOKE` was acknowledged.

**Cause.** The latest rights came from a plain read of the catalog's head, which may lag.

**Fix.** They come from a pin, which is linearizable. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** No test in the repository forces this order yet.

**Cost.** One more read of the catalog for the statement. It was not timed.
