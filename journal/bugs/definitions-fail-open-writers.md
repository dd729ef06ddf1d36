# A DROP or an ALTER failed the table's open writers

**Found by** the seeded schedules, once they drew changes of definitions.

**How it showed.** `ALTER TABLE` committed beside an open block that had written to the table, and that block got 40001. In PostgreSQL the `ALTER` waits.

**Cause.** Only rows and keys were locked.

**Fix.** There are [table locks](../table-locks.md). An error under a savepoint also frees the locks since that savepoint at once, so that a refused writer holds up nobody.

**Tests.** `LockWaitsTest.testWritersAndDefinitionsWaitForEachOther`, `testErrorUnderASavepointReleasesTheLaterLocks` and `RandomSchedulesTest.testSchedulesWithDefinitionsEndAsOnPostgres` all failed without the fix.

**Cost.** See [table locks](../table-locks.md#costs).
