# An array of long numbers stopped every backup

**Found by** an independent test of the operator's tools.

**How it showed.** An analyst stored a million times the numeric `1e300` in one array. Its text has 300 MB, and `backup` ran out of memory.

**Cause.** `RowSizeLimit` counted each number as 8 bytes. It also overlooked Z, M and the empty parts of shapes.

**Fix.** A numeric counts by its digits, a shape by its dimensions and parts, and any other element as 24 bytes.

**Test.** `RowSizeLimitTest.testNumbersInAnArrayAreMeasuredByTheirDigits`. Without the fix the row was accepted.

**Cost.** An array of integers can have a third as many elements as before: 1.3 million with a heap of 512 MiB.
