# One user's truncations ended everybody's history

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A user truncated his own tables 1,100 times. The administrator's wrong `DELETE` of another table could then not be undone.

**Cause.** The limits on retired tables and on revisions moved the beginning of history for the whole cluster.

**Fix.** `HistoryQuota` evicts by max-min fairness: first among owners, then among the names of that owner's relations. The beginning of history does not move. A table that loses old rows gives 72000. One that loses old definitions is absent from those versions, with whatever needed it. Definitions are weighed by their length, so that long ones do not fill the catalog, which would halve everybody's history. `status` and a metric report every early loss.
Refusing the 1,001st truncation lost, since a view that is refreshed each minute gets there within a day. Having no limit lost, since every node holds all revisions.

**Test.** `HistoryRetentionTest.testTruncationsCostOnlyTheirOwnTableItsHistory` failed with 72000 without the fix. `HistoryQuotaTest` covers definitions, and tests only the new code.

**Cost.** The busiest owner still loses history early. Where a relation is absent for that reason, its bare name can find a namesake later on the search path.
