# The savepoints of open loads killed a gateway

**Found by** an independent test of limits.

**How it showed.** One loader kept 140 transactions open, each with 7 MB of rows and a savepoint before every batch. Other users got 53200, and a gateway with 512 MiB died.

**Cause.** Each load kept 8 MiB of its redo log, 1 MiB of unsorted rows, as much for its statistics, and a sorter's buffer of at least 1 MiB. None of that was charged to anybody.
The larger share was not in the report: savepoints end a part every few batches, and a sorted run of under 256 KiB stays on the heap, in a buffer of up to four times its size. So does the part that each read after a write ends.
By reading, there was one more way: each `ROLLBACK TO` left its savepoint the list of the rows that it had undone.

**Fix.** A load charges all of these to its user's `SessionMemory` after every batch, through `LoadMemory`. Once that user's loads keep half of the limit, logs go to disk, buffers spill at 128 KiB, and the short runs move to one file (`ShortRuns`), since a file for each would use up the descriptors. Beyond the limit the write gets 53200.
A return to a savepoint shortens the one list in place.

My first fix counted only what the report named. Its tests passed, and the case killed the gateway after 24 transactions, since spilling at 128 KiB made still more short runs. A histogram of the heap showed them.

Loads do not count against the quarter of the limit that allows read-ahead and scrolling cursors. Otherwise one large `COPY` on a small heap would have switched off its own read-ahead.
Charging only at the end of a statement would have been simpler, but misses a `COPY` whose client stalls.

**Cost.** A small load's rows cannot spill without losing their shared commit, so one user can keep about 128 of 1 MiB open on a heap of 512 MiB. A user who is short of room writes shorter runs.

**Not counted.** A load's sketches, its sample, and the ids of its updated rows (at most 2 MiB).

**Test.** `SessionMemoryTest.testOpenLoadCountsWithItsRows` failed without the fix, for small, sorted and logged rows. `testOpenLoadSpillsWhenItsUsersLoadsKeepMuch` tests the spilling.
