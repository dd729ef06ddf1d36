# A table can take the name of a sequence (open)

**Shown by** `table-takes-a-renamed-sequences-name`: `CREATE TABLE z (id serial); ALTER SEQUENCE z_id_seq RENAME TO zs; CREATE TABLE zs (n int)` succeeds, where PostgreSQL gives 42P07. `'zs'::regclass` is then the sequence, and `pg_attribute` has no column for it. The table's rows are right.
For a default name, as `z_id_seq`, that is old. For a renamed sequence it came with [the fix that keeps such names](sequences-go-with-their-tables.md), whose bug was worse.

**Found by** a tester of that fix.

**Cause.** `CREATE TABLE` looks only at the names of tables and views.

**Tried.** Nothing: it was found last. A refusal must spare restores, since backups may have such tables.

**Test.** `DefinitionsTest.aTableCannotTakeTheNameOfASequence`, an expected failure.
