# Whole rows with a NULL matched nothing

**Shown by** No case; seen beside PostgreSQL. `t p JOIN t q ON p = q` and `EXISTS (... WHERE q = p)` lost every row that has a NULL. `(a, b) BETWEEN ...` took a NULL for the greatest value.
`r IS NOT NULL` was true of a record column with a NULL field, and `t IS DISTINCT FROM NULL` was false of a row whose only column is NULL.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** PostgreSQL compares two row constructors field by field, and any other rows as records, in which NULLs are equal. Here a table's row counted as a constructor,
`BETWEEN` made records of constructors, and a test for NULL looked into no record.

**Fix** `ComparisonTranslator.Comparand` knows which of the two an operand is. A test for NULL of any record asks its fields. So `p IN (SELECT q FROM t q)` now works too.

**Test** The transcript `rows.sql`.

**Cost** As in PostgreSQL, whole rows whose columns have different types may now fail to compare (42804), and `p IN (SELECT * ...)` has too many columns.

**Attacked** by an independent test, at 9db9cf50. About 80 comparisons and tests for NULL of whole rows, constructors and records, in outer joins, IN, ALL, CASE, NULLIF and windows, gave PostgreSQL's answers wherever it has one.
