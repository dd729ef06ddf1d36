# An epoch that a forced recovery had lost still vouched for rows

**Found by** an independent test of recoveries, by reading.

**How it showed.** Only in a unit test. A gateway that ran on through a forced recovery admitted a deletion without looking for a conflict with the new history's deletions.

**Cause.** `EpochValidator` remembers the rows of its own epochs, and trusts that memory while a table's count of deletions is the one that it last saw. After a forced recovery, other commits can reach the same count. Its memory of keys had the same flaw.

**Fix.** The memory also has the timeline of the table's last commit, and is dropped when that changes. Clearing it in `Catalog.invalidateCaches` lost, because a node learns of a recovery there up to 10 s late.

**Test.** `EpochValidatorTest`. Without the fix the load was admitted.

**Cost.** None that is known.
