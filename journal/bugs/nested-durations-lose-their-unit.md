# Durations in lists and structures lost their unit

**Found by** an independent test of files.

**How it showed.** A list of 1,500 milliseconds became `[1500]`.

**Cause.** Only the top of the Arrow schema was read.

**Fix.** `ArrowDurations` follows lists, structures and maps, and writes each duration as the text of an interval.

**Test.** `FaithfulValuesTest.testNestedDurationsKeepTheirUnits` failed without the fix.

**Cost.** None.
