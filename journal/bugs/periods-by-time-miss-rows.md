# Periods that ended at now() missed rows

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** Three watchers began each period of `system.added` where the last had ended, and some acknowledged rows were in none.

**Cause.** A time after the last commit of the snapshot meant that snapshot, though a commit could still get an earlier time. `as_of`, `create_snapshot` and `restore_table` used the same code, and a time up to five seconds ahead counted as now.

**Fix.** A time is closed before it is resolved, and may then mean a later version than the snapshot. See [the design](../versions-and-times.md).

**Test.** `PeriodsByTimeTest`, and `testTimeMeansOneVersionWhateverTheSnapshot` and `testNearFutureIsWaitedFor` in `ChangedRowsTest`. All three failed without the fix.

**Cost.** One write to the catalog for each new time.
