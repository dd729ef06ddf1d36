# A reload dropped a value that a feed had stored meanwhile

**Found by** an independent test of [the fix that lets a feed pass a reload](feed-waits-for-a-reload.md).

**How it showed.** A block truncated a table, and an `INSERT` passed. The block then dropped a column, added it again, and committed. The acknowledged row had a null there. In PostgreSQL the `INSERT` waits, and keeps its value.

**Cause.** Of the changes of a definition, only that of a type asked [the guard of later rows](reload-takes-a-concurrent-load.md).

**Fix.** Dropping a column asks too, and fails with 40001.

**Test.** Two new runs of `ReloadsTest.testBlockDoesNotChangeRowsThatCameAfterItTookTheTable` committed without the fix.

**Cost.** Beside a feed, a reload must drop its columns before it truncates.
