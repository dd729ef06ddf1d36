# ST_ClusterKMeans depended on the layout

**Found by** a new test that the seeded functions depend on neither plan nor layout.

**How it showed.** After a rebalance, the same 3,000 points got other clusters.

**Cause.** We had believed the function fixed, since it uses no chance. But the first row won a tie among seeds, the means were rounded in the order of the rows, and rows arrive by tile.

**Fix.** The sites are sorted by place first.

**Test.** `SeededFunctionsTest` failed on 16 tiles without the fix. It also covers `ST_GeneratePoints` and `ST_ClusterDBSCAN`. `InvalidPolygonsTest` already compares self-crossing polygons under six plans with nested loops.

**Cost.** Each partition is sorted once.
