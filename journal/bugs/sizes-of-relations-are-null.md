# The sizes of relations were NULL

**Found by** an independent test of clients.

**How it showed.** `pg_table_size` and its like gave NULL, so `\dt+` showed no size. `pg_size_pretty` took only NULL.

**Cause.** The catalog counts a table's rows and not its bytes, which differ between replicas and change with each merge.

**Fix.** The gateway asks every worker for the bytes of the table's segments (`SizeSurvey`), and divides the sum by the number of replicas that answered. History is left out.
Indexes have a size of 0, since they are derived data. `pg_indexes_size`, `pg_database_size` and `pg_size_pretty` were added.

**Hidden rows.** Stored bytes tell more than PostgreSQL's pages do. They are compressed, so they depend on hidden values. A shape is stored in each region that it reaches, so the size of
a role's own table would show where the borders lie, and so where hidden rows are dense. Only a role that may see the layout therefore gets measured bytes.
Any other gets the count of `pg_class.reltuples` times the columns' usual widths, in pages of 8 KiB, or NULL where that count is hidden.

**Cost.** A statement that calls such a function makes one call to each worker when it is planned.

**Tests.** `SmallDifferencesTest.testTableHasASize`, and `HiddenRowsTest.testSizesTellNothingOfHiddenRows`.
