# The figures of a run were missing or negative

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** `CREATE TABLE AS` showed no work. A result that the page cut short had negative exchanged bytes, in `system.queries` too, and was listed as cancelled.

**Cause.** The console watched only a query whose rows it read. A task's bytes were counted when it ended, but those of its result rows were subtracted as they came. Closing a query early always meant cancelling it.

**Fix.** `RunUsage` adds up every query that the session starts. `TaskAttempt` counts bytes with each reply. A result that is cut short ends as finished, as under a `LIMIT`.

**Test.** Without the fix, `PageResultsTest.testCutResultIsListedAsFinishedWithItsBytes` found a cancelled query with no positive bytes. `testWriteShowsThePlanAndWorkOfItsQuery` was first run with `RunUsage` already in place, so it has not been seen to fail.

**Cost.** Each reply of a task updates the meter once more. Rows that were sent ahead and never read count as exchanged.
