# Large updates of the same rows took far longer together than in turn

**Found by** an independent test of the new locks, before their release.

**How it showed.** 36 clients each updated the same 20,000 rows at once, and most ran into a timeout of six times the serial time.

**Two wrong guesses.** The first, made by reading, was that the workers write such an update, so that all waiters wake and run again after each commit. That was true only above 32,768 rows, where a restart now locks its old ids again and keeps the others queued.
The second was that a load waits for merges while it has its locks.

**Cause.** The commits came after 1.2, 2.2, 3.6, 6.0, 9.1, 13.4, 18.9, 25, 33 and 43 s, so each took longer than the last, although fewer waited. Three thread dumps of three showed the keeper in `RecentChanges.successorsOf`.
A waiter kept every id that each of its rows had ever had. After each commit it followed the whole chain from every one of them, under the lock table's monitor.

**A fix that was not enough.** Each waiter kept only the latest id of each row. A commit then took 2 s in the keeper, for 36 times 20,000 moves in hash tables, and the case stored 25 of 36 updates.

**Fix.** All who wait for a row share one object in `WantedItems`, which follows the row. A commit takes one step for each of its rows, and the search for a blocker stops at the first.

**Tests.** `LockTableTest.testWaiterCarriesOneIdForEachRowHoweverLongItWaits` counts the ids that 35 waiters for 100 rows carry. It wants 3,500, and found 126,000 without the fix. It also wants the keeper to follow only 100 items for all of them.
`TransactionLocksTest.testRestartKeepsTheQueueOfRowsWhoseNewIdsAreUnknown` failed without the fix for the first guess.

**Cost.** The keeper makes an object for each item of a request, until it grants that. A statement that restarts whole holds up to twice as many locks.
