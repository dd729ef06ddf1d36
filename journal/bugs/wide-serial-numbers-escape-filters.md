# Serial numbers that span over 2^63 escaped filters

**Found by** an independent test of writes that the workers do.

**How it showed.** A sequence spread 300,000 numbers over all of `bigint`. `WHERE rank < 0` found none of them, and the primary key took a number twice.

**Cause.** Workers store each row's rank times the increment, which wraps round, and add the first number later. `Numbers.plus` wrapped the values back, but only shifted the bounds, so the least came out above the greatest.

**Fix.** `plus` gives the widest bounds when the shifted ones change their order.
For stored segments I first meant to distrust only bounds in the wrong order. But a merge with any ordinary row turns those into bounds that look sound and are false.
All such columns are `bigint` and packed in whole 64-bit lanes, which need no bounds to be read. So `SegmentFile` believes no bounds of those. Computing them anew would have read the column at each opening, and failed in the mending of a damaged file.

**Cost.** A filter on a `bigint` column no longer skips a segment in which that column spans over 2^31; it tests the lanes. This was not measured.

**Narrow lanes.** An earlier release could also give such numbers narrow lanes, if a sorted run held nothing but numbers within 2^31 of both ends of `bigint`. Their bounds are in the wrong order, so they are recognised, and `WidenedLanes` shows them to filters as whole lanes. `NumberBoundsTest.testNarrowLanesThatWrapRoundAreReadAsWholeOnes` failed without that.

**Beyond mending.** If such a release merged wrongly bounded numbers only with others within 2^31 of the first plus 2^63, it cut the values to fit the lanes. Their high bits are not in the file. That was found by reading.

**Test.** `NumberBoundsTest` adds seeded random numbers, writes such a column, and reads a segment with false bounds. All three failed without the fix.
