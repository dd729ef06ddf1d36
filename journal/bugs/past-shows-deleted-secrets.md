# The past showed secrets that were removed before a grant

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** An owner blurred or deleted rows and then opened the table. The new reader found the true places under `geoquilt.as_of`.

**Cause.** The past was judged by today's rights alone, since history recorded no others.

**Fix.** Rows that are gone need the rights of that day too. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `PastRightsTest.testLaterRightDoesNotReachARowThatWasDeletedBefore` got no error in any of its five ways without the fix.

**Cost.** Each change of rights is a record in the history, and each membership has a version.
