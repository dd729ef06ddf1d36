# `status` by the PG variables did not report lost history

**Found by** reading the fix of history's limits.

**How it showed.** Only `status --dir` said that history had been given up early, and that works only for a cluster on one machine.

**Cause.** The time was a note in the catalog, which no system table showed.

**Fix.** `system.history` has it as `shortened_at`, and `status` prints it.

**Test.** `ShortenedHistoryTest` covers the column. It was not run without the fix.

**Cost.** One more read of the catalog for that table.
