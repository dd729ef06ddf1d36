# A sum beyond the range of numeric was stored as 0

**Shown by** `CREATE TABLE t AS SELECT sum(9e131071) FROM generate_series(1, 2)`, which was acknowledged and held 0.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The binary form has 16 bits for a number's weight, and a sum was not checked against that range.

**Fix** Writing such a number fails with 22003.

**Test** `FaithfulRestoreTest.aSumThatOutgrowsNumericIsNotStoredAsAnotherNumber`.

**Cost** Not measured.

**Attacked.** Someone who did not write the fix tried to store averages, arrays of sums, variances, products, roundings and sums of intervals, reals and bigints at their limits. None was stored as another value. A query still shows a sum
beyond the range, where PostgreSQL fails.
