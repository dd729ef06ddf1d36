# An index after a dropped column broke the catalogs

**Found by** PostgreSQL's regression suite.

**How it showed.** Every query of `pg_class` gave XX000 once any table had such an index on its last column. On another column, `pg_attribute` named the wrong one.

**Cause.** Columns keep their numbers after a drop, and `PgIndexes` still took a number for a position.

**Fix.** It finds the column by its name.

**Test.** `SmallDifferencesTest.testIndexAfterADroppedColumnIsListed` failed without the fix.

**Cost.** None.
