# Two readings of a dissolve disagreed

**Found by** an independent test of answers.

**How it showed.** A CTE gave `ST_Area(ST_Union(geom))` of 6,000 parcels. `WHERE area = (SELECT max(area) ...)` found the largest estate in 2 of 10 counties.

**Cause.** One use added up the areas of parts. In the other, the area had been lifted above a join, so the whole union was made and measured. Their last digits differed. `ST_Collect` had the same fault.

**Fix.** No rewrite changes a digit any more; see [exact rewrites](../exact-rewrites.md) and [the rule for two readings](../same-rows-twice.md).

**Cost.** The first of those entries has the times.

**Test.** `TwoReadingsTest.testPartsEqualTemporaryTables` and `ExactAggregatesTest.testRewritesKeepEveryDigit`. Both failed without the fix.
