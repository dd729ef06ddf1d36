# The union of many lines counted shared stretches twice

**Found by** an independent test of answers.

**How it showed.** From 4,096 rows on, `ST_Length(ST_Union(geom))` of a road network was 0.8% too long.

**Cause.** A cell cut a street at the rounded place where a bridge crosses it. A long route along that street came at a later level, and no longer coincided with the two pieces.

**Fix.** `CellwiseUnion` unites all lines of a group in one step; see [exact rewrites](../exact-rewrites.md).

**Cost.** Lines are noded on one node, and must fit its memory. 60,000 short ones take 1.5 s in place of 0.4.

**Test.** `ExactAggregatesTest.testMeasuresAgreeWithPostgis`, with the threshold forced both ways. It failed without the fix.
