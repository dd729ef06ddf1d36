# A migration lost the values of a load that came between its steps

**Shown by** `BEGIN; ALTER TABLE a RENAME depth TO old; UPDATE a SET depth_m = old::int`, another session's `INSERT`, and `ALTER TABLE a DROP old; COMMIT`. Both succeeded, and the new row's depth was gone.
So was a row after `SET DEFAULT`, a copy and a `DELETE`; and after `RENAME length_m TO length_km` and an `UPDATE`, 5000 m were 5000 km. In PostgreSQL the load waits for the `ALTER`.

**Found by** an independent test of the core.

**Cause.** [A read after an alteration](read-under-a-savepoint-is-forgotten.md) was noted, but only `DROP`, `TRUNCATE` and a renaming of the table looked at the note.

**Fix.** The commit fails with 40001 if others have written to the table since that read, whatever else the transaction does. A comment is no alteration for this, since it holds up no load in PostgreSQL either.

**Test.** Three more cases of `IsolationLevelsTest.norHoweverItWasCopiedOrIsReplaced`, and two of `aCopyThatHasTheLoadIsNoConflict`.

**Cost.** Such a transaction cannot commit beside a steady load of its table, even if what it read did not matter. An `ALTER` that nothing follows commits as before. Speed was not measured.

**Attacked** by an independent test, at 0a74dcbe. Ran some 55 transactions, most beside another session's insert, on a real cluster and on 0e6dd529; every read after an alteration (by view, cursor, COPY, subquery, prepared statement, under a savepoint) gave 40001, and those without a load committed. A row was still lost by a copy and a DELETE after TRUNCATE, CREATE INDEX or OWNER TO (`truncation-misses-a-concurrent-load`).
