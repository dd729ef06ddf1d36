# A table could take the name of a sequence

**Shown by** `table-takes-a-renamed-sequences-name`: `CREATE TABLE z (id serial); ALTER SEQUENCE z_id_seq RENAME TO zs; CREATE TABLE zs (n int)` succeeds, where PostgreSQL gives 42P07. `'zs'::regclass` is then the sequence, and `pg_attribute` has no column for it. The table's rows are right.
For a default name, as `z_id_seq`, that is old. For a renamed sequence it came with [the fix that keeps such names](sequences-go-with-their-tables.md), whose bug was worse.

**Found by** an independent test of that fix.

**Cause.** `CREATE TABLE` looks only at the names of tables and views.

**Fix.** [Sequences are relations](../sequences.md) in the one namespace. Where an earlier catalog or backup has such a table, the sequence gets a number after its name.

**Test.** `DefinitionsTest.aTableCannotTakeTheNameOfASequence`, which was an expected failure.
