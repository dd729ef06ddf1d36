# Every second load through PgBouncer failed

**Shown by** the case `second-load-through-pgbouncer-fails`: `prepared statement "S_1" already exists`.

**Found by** an independent test of outside services and formats.

**Cause.** pgJDBC prepares `COMMIT` under a name, and never drops it.

**Fix.** The commands' connections set `prepareThreshold=0`.

**Test.** `StagingTablesTest.testCommandsLeaveNoNamedStatement`. Without the fix, `S_1` existed.

**Cost.** None.
