# Three small faults of calls in FROM

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** A function could not pass a subquery to `system.added`, a version from another table gave 42P01, and `ST_ValueCount` of one value failed in `FROM`.

**Cause.** The inliner binds a subquery in a lateral row, which an argument that is computed beforehand cannot read. `FROM` expanded the fields of a record by the name of the function alone.

**Fix.** A parameter that the body passes to `system.added` is written in place. A column of the outer query gets 0A000, and the form of `ST_ValueCount` that gives a number has no fields.

**Test.** `ChangedRowsTest.testFunctionPassesOnASubqueryButNoColumn` failed without the fix. `rasters.sql` compares the count with PostGIS.

**Cost.** None.
