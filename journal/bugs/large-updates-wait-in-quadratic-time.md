# Large updates of the same rows took far longer together than in turn

**Found by** an independent test of the new locks, before their release.

**How it showed.** 36 clients each updated the same 20,000 rows at once, and most ran into a timeout of six times the serial time.

**Two wrong guesses.** The first, made by reading, was that the workers write such an update, so that all waiters wake and run again after each commit. That was true only above 32,768 rows, where a restart now locks its old ids again and keeps the others queued.
The second was that a load waits for merges while it has its locks.

**Cause.** The commits came after 1.2, 2.2, 3.6, 6.0, 9.1, 13.4, 18.9, 25, 33 and 43 s, so each took longer than the last, although fewer waited. Three thread dumps of three showed the keeper in `RecentChanges.successorsOf`.
A waiter kept every id that each of its rows had ever had. After each commit it followed the whole chain from every one of them, under the lock table's monitor.

**Fix.** A queued request replaces a row's id by its latest one, and remembers only the id that it first asked for. The search for a blocker stops at the first.

**Tests.** `LockTableTest.testWaiterCarriesOneIdForEachRowHoweverLongItWaits` counts the ids that 35 waiters for 100 rows carry. It wants 3,500, and found 126,000 without the fix.
`TransactionLocksTest.testRestartKeepsTheQueueOfRowsWhoseNewIdsAreUnknown` failed without the fix for the first guess.

**Cost.** A commit still costs the keeper one step for each of its rows and each waiter. A statement that restarts whole holds up to twice as many locks.
