# An `UPDATE` of a key deadlocks with that key's reinsertion

**Open.** Release 0.4 has it too. Nothing is lost, and a retry succeeds.

**Shown by** one 40P01 in a run of `feed-check`. A block deletes the row with key 20. Another session runs `UPDATE tags SET k = 20 WHERE k = 8`, and waits. The block inserts key 20 again, and gets 40P01.
In PostgreSQL the block commits, and the `UPDATE` gets 23505.

**Cause.** `StatementLocks.finishChange` locks the new keys together with the rows, and only then waits for the row that has such a key. `finishInsert` looks for duplicates first, to avoid this very cycle.

**A possible fix** is to lock the rows, look for duplicates, and then lock the keys. That costs each change of a key a second call to the keeper, and upserts share that code. It was not tried.

**Case.** `faults/cases/update-of-a-key-deadlocks-with-its-reinsertion` shows it every time. Its control sends an `INSERT`, and holds.
