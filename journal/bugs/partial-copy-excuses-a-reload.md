# Any copy let a block remove rows that came meanwhile

**Found by** reading the fix of [reload-takes-a-concurrent-load](reload-takes-a-concurrent-load.md).

**How it showed.** A block renamed a table, and another client's row was then acknowledged. The block copied some rows with `WHERE`, dropped the old table and committed. The row was in no table.

**Cause.** `CopiedTables` allowed the removal if the block had read the table into another since that row came. Even `SELECT count(*)` counted as a copy.

**Fix.** The exception is gone. Once a block has copied, altered or truncated a table, it can empty that table only if nobody has written to it since. That deleted two of the class's seven collections.
Allowing only whole copies lost. A plan shows a filter, but the copy may also lack columns, skip conflicts, be temporary, or be dropped later, and each would be another special case.

**Test.** `ReloadsTest` has four more blocks, which all committed without the fix.

**Cost.** A block that copies a table whole a second time, and empties it again, now gets 40001 beside a load. Two such cases moved from `IsolationLevelsTest.aCopyThatHasTheLoadIsNoConflict` to the test that demands 40001 and the kept row.
