# A value that was rolled back used up a serial column

**Shown by** `rolled-back-value-moves-the-serial`: a transaction gave the column 2147483646, drew a number and rolled back, and no number was left. So it was after a commit that failed with 40001.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** A load's numbers followed its greatest given value, which moved the counter; and the commit moved it before it looked for conflicts.

**Fix** `GivenSerials` keeps which powers of two the given values lie in. Numbers pass over those that are in their way or near, and stay below the others, as PostgreSQL's do. The commit moves the counter once it has found no conflict.

**Test** `GivenSerialsTest`. `SessionValuesTest` asserted 22003 for a number beside the greatest value, and now asserts PostgreSQL's number.

**Cost** A task's receipt has one more field. A rollback can still leave a gap, up to the end of the power of two that the counter is in or near.

**Attacked.** Someone who did not write the fix drew 220,000 numbers, by both ways of writing, in a transaction that had given two values in their way; none was repeated.
