# An older transaction read what was never granted

**Found by** an independent test of rights.

**How it showed.** An owner blurred, dropped or emptied, and only then granted. An analyst's older `REPEATABLE READ` transaction read the exact places.

**Cause.** Today's grants and policies were put on the old rows, columns, views and functions.

**Fix.** An old state that has lost anything must also pass the rights of its own day, and a replaced text fails with 40001. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `OldSnapshotRightsTest.aLaterRightDoesNotReachWhatWasRemovedBeforeIt` read the rows in all nine ways without the fix.

**Cost.** One more read of the catalog for the statement. It was not timed.
