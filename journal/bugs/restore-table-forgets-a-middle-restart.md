# `restore_table` gave the numbers between two restarts again

**Found by** an independent test of history.

**How it showed.** After `RESTART WITH 3`, a sequence gave 3 and 4. A wrong `TRUNCATE RESTART IDENTITY` was undone to a version before both, and the next row got 3.

**Cause.** Each restart keeps its position under a new id. The restore compared only the sequence's old state and its latest.

**Fix.** It takes the furthest position of all the states that history has since that version. A named snapshot outlives those states, so there the sequence's high-water mark counts, if it has been restarted since.
Always taking the mark lost, because a table that is renumbered each night would leap to its greatest number ever.

**Test.** `RestoredCountersTest`. Without the fix each case gave 3 or -3.

**Later.** The mark covers only positive numbers that count up. The entry now also keeps the furthest number of a descending sequence, and of one below 1. Without that, `testNumbersOfAnExpiredRestartAreNotGivenAgain` failed for both.

**Cost.** One read of the catalog for each change of the sequence since the version.
