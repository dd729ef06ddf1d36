# Mirrors without queries took turns at merges

**Shown by** the case `merging-stops-after-a-fault`, which could no longer tell. It waits for two mirrors to rewrite a table together after a large `DELETE`, and they did so one after the other.

**Cause.** A worker [waits for its turn](../staggered-merges.md) only while it has queries, but it looked at its queries' CPU time only when a large merge was proposed.
So any query since the last large merge counted as a present one, however long ago it had run. Even an exact clock would have counted the `DELETE` that made the merge due, since that had run within the last 10 s.

**Fix.** The worker looks every second. A wait begins only if a query has run in the last second, and ends after 10 s without one, as before.

**Test.** `StaggeredMergesTest.testQueryThatEndedBeforeTheMergeFellDueBeginsNoWait` fails with the old limit, and the case holds unchanged.

**Cost.** Mirrors that get less than about one query a second may merge together. Their merges still give way to each query.
