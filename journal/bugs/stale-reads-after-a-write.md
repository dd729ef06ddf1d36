# READ COMMITTED stopped seeing other loads at its first write

**Shown by** `stale-reads-after-a-write`: `count(*)` missed acknowledged rows, and `DELETE` and `TRUNCATE` left them behind.

**Found by** the review of 2ac506ec.

**Cause.** A load was bound to one snapshot, and all statements of its transaction read that one.

**Fix.** Each statement pins the latest version, and `Load.rebase` puts the edits on top of it. That first makes the commit's own checks, so that no conflict is forgotten;
the count of key writes is kept for the commit's search. Cursors and exported snapshots keep a share of their own pin.
An `INSERT` of values into a table that the transaction has already inserted values into reads no rows, and pins nothing.

**Test.** `IsolationLevelsTest`. `RandomTransactionsTest` interleaves transactions at both levels through pgJDBC and psycopg, in step with PostgreSQL.

**Cost.** One write to the catalog for each other statement after the first write, as before it; not measured. A transaction that cannot commit may get its 40001 at an earlier statement.

**Attacked.** Four clients checked 559 reads inside 185 labelled transactions against a model, with keys, views and writes at the workers, 84 of them while workers were drained nine times; keys, checks, views and renamed tables were changed by rivals between statements. Nothing broke.
