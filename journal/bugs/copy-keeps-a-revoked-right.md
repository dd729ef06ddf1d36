# A COPY kept a revoked right

**Found by** the review of 7e613a31.

**How it showed.** A user arranged two deletions from one table, and her `COPY` after a `REVOKE` was stored.

**Cause.** The `COPY` kept an old snapshot, and the check of rights did not know that.

**Fix.** Every `READ COMMITTED` statement reads the latest snapshot. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `StatementSnapshotsTest.aCopyKeepsNoRevokedRight` got no error without the fix.

**Cost.** None was measured or is expected.
