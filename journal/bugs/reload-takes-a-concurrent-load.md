# A reload destroyed a load that came while it ran

**Found by** an independent test of clients and transactions.

**How it showed.** A block renamed a table, made and filled a new one, and dropped the old. A row that another client had appended meanwhile was acknowledged and dropped unseen.
So it was with `ALTER` and a later `TRUNCATE`. After `TRUNCATE` and a fill, an `UPDATE` of all rows changed the other's row too.

**Cause.** PostgreSQL locks the table at the first of these steps, so the script may assume that nobody else writes. Here each statement gets the latest snapshot, and all its rows counted as seen.

**Fix.** `CopiedTables` remembers a table's rows when the transaction first alters or truncates it. If others have written since, a statement that could update or remove their rows fails with 40001.
At first, a later copy of the table [excused the removal](partial-copy-excuses-a-reload.md).

Hiding the later rows from the block would give PostgreSQL's result without an error. It lost because every query must see every load that was acknowledged before it.

**Test.** `ReloadsTest`, whose 13 blocks all committed without the fix. `IsolationLevelsTest.emptyingLeavesNoEarlierLoadBehind` had asserted that a second `TRUNCATE` removes such a row; `ReloadsTest` now asserts the opposite.

**Cost.** A block that alters a table and then updates it fails beside a feed a little more often. It already did if the feed wrote after the update.
