# A guarded INSERT of one row was refused

**Found by** an independent test of the new locks, before their release.

**How it showed.** `INSERT INTO stays SELECT id FROM huts WHERE id = 1 AND taken(id) < beds` failed with 0A000.

**Cause.** The [check of volatile reads](volatile-function-misses-own-writes.md) ran the query again after the write, and took the same source row for another.

**Fix.** It compares that row with the one that the query gives on the earlier snapshot.

**Test.** A new statement of `VolatileReadsTest.testChangeThatItsFunctionCannotSeeIsMade` failed without the fix.

**Cost.** Such a statement runs its query three times. It is still refused if the function also gives one of its values.
