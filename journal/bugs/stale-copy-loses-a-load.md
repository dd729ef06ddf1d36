# A transaction that had written destroyed loads that it never saw

**Shown by** `stale-copy-loses-a-load`: after any write, copy, `DROP` and `RENAME` left 1 of 3 acknowledged rows.

**Found by** the review of 2ac506ec.

**Cause.** A `READ COMMITTED` transaction [kept the snapshot of its first write](stale-reads-after-a-write.md), and a `DROP` committed whatever the table held by then.

**Fix.** Besides the fresh snapshots, a commit fails with 40001 if others have written to a table since it was dropped; PostgreSQL would have made them wait.
A `DROP` that is a transaction by itself is exempt: nothing depends on what it saw. A load may also come between the copy and the `DROP`, where PostgreSQL loses it.
So the transaction remembers the tables that it has copied from, and refuses to drop or truncate one that has changed since.
Under `REPEATABLE READ`, a `TRUNCATE` can neither remove rows that its snapshot lacks nor, unlike PostgreSQL, leave them, so it fails too.

**Test.** `IsolationLevelsTest`, `RandomTransactionsTest`.

**Cost.** Those transactions get 40001 and must be run again.

**Attacked.** Someone else still lost the load in three ways: a second copy, even of a count, made the transaction forget the first; and its own `ALTER TABLE`, or a rival's, gave the table an id that was not remembered. Now the first copy counts, and the table is known by its ancestry and its name (`IsolationLevelsTest.norIsItWhateverElseBecameOfTheOriginal`). `ogr2ogr -overwrite` and the `replace` of pandas and GeoPandas met no 40001.
