# ROLLBACK TO ended the connection after large writes

**Found by** reading: the manual of 7e613a31 stated it as a limit.

**How it showed.** After 32 MiB under savepoints, or 256 large statements, `ROLLBACK TO` failed with 40000 and lost the transaction. It did the same whenever the catalog was out of reach.

**Cause.** A sorter cannot give up rows. A savepoint either [keeps a log of them](long-loop-cannot-go-back.md) or seals the sorter. Logs cost heap and seals cost parts, so both had a limit. Filling a new sorter from a log took an id from the catalog.

**Fix.** After the first 8 MiB, logs go to a scratch file. A log may hold a 32nd of all that came before, so parts stay few without a limit on seals. The new sorter is filled only when the next statement needs it.
`faults/blackbox/savepoints.py` again allows no 40000 there.

**Tests.** `SavepointsTest.testWritesAreUndoneHoweverMuchCameBefore` and `testGoingBackNeedsNoCatalog` failed without the fix.

**Cost.** Rows under savepoints reach the gateway's disk twice, and a `ROLLBACK TO` sorts up to 32 MiB again.

**Among many savepoints.** Only the first and the last 500 kept their state, so a program's own savepoint was lost among those of JDBC's `autosave`. A driver repeats one name, so 1,000 more are now kept whose names no later one has taken. `SavepointsTest.testSavepointAmongThoseOfADriverIsKept` failed without that.

**Left.** Beyond those, the connection still ends, as `testSavepointAmongThousandsOfOtherNamesIsKept` shows. Each state has a copy of the transaction's edits, so keeping all would take quadratic memory.

**Other options.** These were weighed for the savepoints of different names, and none was built:

| option | why not |
|---|---|
| Keep all, and count them against the user's memory | A long block that never goes back would then fail with 53200, though it commits today |
| Hold the middle ones by soft references | They would count as live heap until it is short, and the outcome would depend on the collector |
| An undo log in place of copies | It is the real fix, but changes every part of a load that has a savepoint |
