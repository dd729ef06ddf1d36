# Arrow durations lost their unit

**Shown by** its test: 90 s became 90 from one file, and 90000000000 from another.

**Found by** an independent test of the fixes to files, which saw it once.

**Cause.** Parquet stores them as plain integers, and the unit is only in the Arrow schema.

**Fix.** Such a column is an `interval`.

**Test.** `FaithfulValuesTest.testDurationsKeepTheirUnits` failed without the fix.

**Cost.** A `bigint` column that an earlier load made for durations refuses them.
