# A large upsert updated a row twice

**Found by** an independent test of transactions.

**How it showed.** `DO UPDATE` changed a row's key, and the old key was proposed again over 65,536 rows or 8 MiB later. The old row was then stored twice, and the proposed one not at all.

**Cause.** Each chunk looks its keys up in the snapshot from before the statement. Only within one chunk did the upsert know which rows it had updated.

**Fix.** `KeyConflicts` remembers the updated rows, and later chunks do not find them. The second proposal is inserted, as in PostgreSQL. Within one chunk it is still refused with 0A000.

**Test.** `CompoundChangesTest.testUpsertInsertsAKeyThatItHasFreedLongBefore` failed without the fix.

**Cost.** The gateway keeps about 16 more bytes for each updated row, until the statement ends.
