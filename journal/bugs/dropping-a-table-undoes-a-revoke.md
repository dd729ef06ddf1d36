# Dropping a table undid a REVOKE

**Found by** an independent record of requests under faults.

**How it showed.** An older transaction that had been refused read all rows once the table was dropped.

**Cause.** An object that the latest version lacked got the old snapshot's rights.

**Fix.** Such an object is denied to all but administrators. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `OldSnapshotRightsTest.droppingATableUndoesNoRevoke` got no error without the fix.

**Cost.** A `REPEATABLE READ` transaction can no longer read a table that has been swapped for another.
