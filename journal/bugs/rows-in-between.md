# BETWEEN compared rows as records

**Shown by** No case. `(1, NULL::int) BETWEEN (1, 1) AND (2, 3)` was true, and is NULL in PostgreSQL. `(1, 2) BETWEEN (1, 1.5) AND (1, 2.5)` failed with 42804.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Its operands were made into records, in whose order a NULL is the greatest value, and whose fields must have equal types.

**Fix** Rows are compared field by field, as by `<=`.

**Test** `SmallAnswersTest.holdsInPostgresql`.

**Cost** None.

**Attacked** by an independent test, at 9db9cf50. BETWEEN of rows with NULLs, mixed types, nested rows, SYMMETRIC and NOT gave PostgreSQL's answers.
