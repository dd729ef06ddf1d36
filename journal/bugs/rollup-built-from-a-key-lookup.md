# A rollup was built from the rows of a key lookup

**Seen.** It was found by reading the code, and then reproduced: after `WHERE code = 7` had built a rollup, the same join with `WHERE code >= 0` counted 3,072 of 30,000 points.

**Cause.** A [rollup](../rollups.md) serves every filter of its columns, so it must have all rows. Its builder read the rows that the building query would have scanned.
A [key index](../key-index.md) narrows those by the query's own filter. Both apply to a column with some thousands of values, up to 16,384. Atlas has no such column.

**Fix.** The builder reads `SegmentScan.atHomeUnfiltered`, in which only the joins rule rows out. `RollupTest.testRollupBuiltDuringKeyLookupHasAllRows` fails without that.
