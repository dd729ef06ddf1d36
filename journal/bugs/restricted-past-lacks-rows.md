# The past lacked rows under a policy

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** A report as of a named snapshot came back smaller than it had been, with only a warning.

**Cause.** Rows that had been updated or deleted were left out, since they might have been hidden on purpose.

**Fix.** The query fails with 42501 if it would need such a row, and is whole otherwise. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `PastRightsTest.testRefusesOnlyIfRowsWouldBeMissing` got no error without the fix.

**Cost.** A query that was partial is now refused.
