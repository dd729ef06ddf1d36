# An `UPDATE` of a key deadlocked with that key's reinsertion

**Shown by** one 40P01 in a run of `feed-check`. A block deletes the row with key 20. Another session runs `UPDATE tags SET k = 20 WHERE k = 8`, and waits. The block inserts key 20 again, and got 40P01.
In PostgreSQL the block commits, and the `UPDATE` gets 23505. Release 0.4 has it too.

**Cause.** `StatementLocks.finishChange` locked the new keys together with the rows, and only then waited for the row that has such a key. `finishInsert` looks for duplicates first, to avoid this very cycle.

**Fix.** An `UPDATE` or `MERGE` that chooses keys now looks for duplicates before it locks. Only if there is one does it lock its rows, wait for that row, and lock its keys last. So the usual change still makes one call to the keeper.

An upsert had the same cycle if its `DO UPDATE` set a key to one that another block was replacing. It cannot lock its keys last, since those of its new rows tell it of a concurrent insert.
So one that assigns to a key first waits for the row that has the key, and holds nothing meanwhile. Then it locks as before.

**Tests.** `LockWaitsTest.testUpdateWaitsForTheRowThatHasItsNewKeyBeforeItLocksTheKey`, its twin for an upsert, and `faults/cases/update-of-a-key-deadlocks-with-its-reinsertion`.
