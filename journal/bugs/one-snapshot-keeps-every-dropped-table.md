# Without history, one named snapshot kept every dropped table

**Mended.** An independent test of moves and merges found it at 7e613a31. Five dropped tables kept 21 MiB beside one live row.

**Cause.** While any snapshot is named, each commit records what it retires. `HistoryExpiry` pruned those records only when the oldest version moved on, which it never does without history.

**Fix.** Without a retention, each step prunes whatever no named snapshot needs.

**Test.** `HistoryExpiryTest.testNamedSnapshotAloneKeepsOnlyItsOwnTables`. Without the fix the later table was kept too.

**Cost.** Such a cluster makes one more commit after each batch of changed definitions.
