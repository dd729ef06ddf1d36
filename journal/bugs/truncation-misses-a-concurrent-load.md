# A `DELETE` after a `TRUNCATE` and a copy took a load

**Shown by** `BEGIN; TRUNCATE a; INSERT INTO a ...; INSERT INTO z TABLE a`, another session's `INSERT` into `a`, and `DELETE FROM a; COMMIT`. That row was in neither table. In PostgreSQL it waits for the `TRUNCATE`.

**Found by** an independent test of [the fix for alterations](migration-misses-a-concurrent-load.md).

**Cause.** Only an alteration counted as something that would have locked the table.

**Fix.** A transaction that deletes from a table which it has both truncated and copied cannot commit if others have written to it since the copy. Guarding every read after a `TRUNCATE` would have stopped reloads beside a steady load.

`CREATE INDEX` and `OWNER TO` lock a table in PostgreSQL too. Here they do nothing at all, so a move of rows after them needs `REPEATABLE READ`, as it does without them.

**Test.** One more case each of `IsolationLevelsTest.norHoweverItWasCopiedOrIsReplaced` and `aCopyThatHasTheLoadIsNoConflict`.

**Cost.** Those transactions get 40001. Speed was not measured.

**Then** `truncation-then-alteration-misses-a-load`, found by an independent test of this fix: an `ALTER ... TYPE` before the `DELETE` gave the table another id, by which the guard went. It now goes by the table's ancestry, and the first test has that case too.

**Then** `truncation-rename-and-alteration-miss-a-load`, found by an independent test of that: after a `RENAME`, the `ALTER`'s own read had already put a later state of the table in the guard's place. And the guard outlived a `DELETE` that was undone.
Deletions now have a record of their own. Each of the two tests has one more case.

**Attacked** by an independent test, at 9072ce14. Ran 24 transactions, most beside another session's insert. A retyping before the DELETE still lost that row (`truncation-then-alteration-misses-a-load`); at 9072ce14 that and six variants got 40001, and two without an insert committed.

**Attacked** by an independent test, at 66c424be. Of 15 transactions beside another session's insert, four still lost its row, all with a `RENAME` before the alteration that copies the table (`truncation-rename-and-alteration-miss-a-load`). One whose `DELETE` was undone by `ROLLBACK TO` gets a needless 40001.

**Attacked** by an independent test, at 8d1830c9. Ran 17 transactions that truncate, alter, copy and delete around savepoints, most beside another session's insert. No copy that stood lost that row, and an undone `DELETE` no longer gets 40001.
