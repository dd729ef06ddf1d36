# A list changed its numbers on the way into an array

**Found by** an independent test of files.

**How it showed.** -0.0 became 0, and `1e3` became `1E+3` in `text[]`.

**Cause.** They were read as `BigDecimal`.

**Fix.** Lists are read as GeoJSON is, which keeps the text of a number.

**Test.** `FaithfulValuesTest.testNumbersInAListStayAsTheyAreWritten` failed without the fix.

**Cost.** None.
