# A change of owner stopped the readers of a view

**Found by** an independent test of [the fix](revoke-spares-running-queries.md) that caused it.

**How it showed.** `REASSIGN OWNED` stopped another user's running query through a view with 42501, though she had lost nothing. So did narrowing her grant to the columns that she was reading.

**Cause.** The check asked for the very privileges that the query was planned with: those of the view's former owner, and on the whole table.

**Fix.** `RunningGrants` accepts a grant on the columns that the query names. It no longer checks a lender's privileges once one of that role's views has another owner or text.

**Test.** Two of the four rows of `ResumedCursorTest.testRunningQueryStopsOnlyIfItHasLostWhatItReads` failed without the fix. The other two show that a real loss still stops the query.

**Cost.** That last rule let queries outlive a `REVOKE`, and [was replaced](changed-view-spares-a-running-query.md).
