# A stranger exhausted a sequence

**Found by** an independent test of rights.

**How it showed.** A user without rights named `nests_id_seq` in the default of a temporary table, and inserted 2147483647. Every later insert into `nests` failed.

**Cause.** A stored value moves its column's sequence, and no privilege was checked.

**Fix.** A value beyond the sequence's position is refused unless the writer or the table's owner may update that sequence. Storing it without moving the sequence lost: drawn numbers skip the check of keys because the sequence has passed every stored value. Copying existing rows still works.

**Test.** `ProtectedObjectsTest.aStrangerCannotMoveASequence` got no error without the fix.

**Cost.** PostgreSQL would store that row. Each batch into such a table reads the sequence's position.
