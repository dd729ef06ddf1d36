# REPEATABLE READ heeded keys that had gone with their table

**Found by** an independent test of table locks, before their release.

**How it showed.** After a wait for a swap of tables, `ON CONFLICT DO NOTHING` committed without its row. After a wait for `TRUNCATE`, an `INSERT` got 23505 from an empty table.

**Cause.** `Load.areLive` found no loss in a table that no longer existed. And a duplicate was believed if the keeper called its row unchanged, but a truncation locks no rows.

**Fix.** The rows of a dropped table count as gone, and under `REPEATABLE READ` a duplicate is always looked up in the latest version. Both statements get 40001, as after a `DELETE`.

**Test.** `LockWaitsTest.testRepeatableReadHeedsNoKeyThatWentWithItsTable` failed without the fix. It replaces the cases `do-nothing-heeds-a-replaced-table` and `truncated-key-is-a-duplicate`.

**Cost.** Such a 23505 takes one more snapshot.
