# A REVOKE missed a transaction that had changed rights itself

**Found by** an independent test of rights.

**How it showed.** After her own `ALTER DEFAULT PRIVILEGES IN SCHEMA`, a user's older transaction read on past a `REVOKE`.

**Cause.** An object whose protection the transaction had touched was never compared with the latest version.

**Fix.** The committed rights at the snapshot are compared with the latest. If others have changed them, the latest count. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `OldSnapshotRightsTest.aTransactionsOwnChangeOfRightsHidesNoOthers` got no error without the fix.

**Cost.** One more read of the catalog for the statement. It was not timed.
