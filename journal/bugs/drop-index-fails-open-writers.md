# DROP INDEX failed open writers

**Found by** an independent test of the new locks, before their release.

**How it showed.** Dropping a unique index, or a sequence with `CASCADE`, gave 40001 to an open writer of the table.

**Cause.** The first [table locks](../table-locks.md) left out these drops.

**Fix.** A drop locks every table that loses a key or a default by it.

**Test.** `LockWaitsTest.testDropOfAKeyOrADefaultWaitsForWriters` failed without the fix.

**Cost.** None.
