# The sizes of relations are NULL

**Found by** an independent test of clients.

**How it showed.** `pg_table_size` and its like give NULL, so `\dt+` shows no size. The manual says so.

**Cause.** The catalog counts a table's rows and not its bytes, which differ between replicas and change with each merge.

**Tried.** A guess from the rows and types would be a false number, where NULL says that the size is unknown. A true one needs a new request to every worker, and is hidden from restricted readers since compressed sizes depend on places. That is a feature, and was not built.

**Test.** `SmallDifferencesTest.testTableHasASize` is expected to fail.
