# A REVOKE spared open cursors

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** A cursor or a suspended portal went on giving rows after a `REVOKE` or a new policy.

**Cause.** A `FETCH` checked roles against the objects of the day of its `DECLARE`, and no policies. A portal checked neither.

**Fix.** Both check their privileges and policies against the latest version. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `OldSnapshotRightsTest.aLostRightStopsTheNextFetch` and `aRevokeStopsASuspendedPortal` got rows without the fix.

**Cost.** One more read of the catalog for the statement. It was not timed.
