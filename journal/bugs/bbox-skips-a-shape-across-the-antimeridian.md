# `--bbox` skipped a shape across the antimeridian

**Found by** an independent test of files.

**How it showed.** A row group held a mainland at 140° to 150°, and islands whose covering ran from 177° to -178°. A box at 178° loaded nothing, with exit code 0.

**Cause.** `RowGroupBounds` took the least `xmin` and the greatest `xmax` for the group's extent. A covering that wraps reaches past both.

**Fix.** Statistics of latitude still skip a group unread. Those of longitude skip it only once its two columns `xmin` and `xmax` have been read, and no row wraps.
My first idea was to see a wrap in the statistics, as a least `xmax` below the least `xmin`. That misses one beside another row further west. Only a greatest `xmin` below the least `xmax` proves that none wraps, which hardly any group has.

**Cost.** Two columns of numbers are read for each group that lies in the box's latitudes but beside it. That was not timed.

**Test.** `ParquetPositionsTest.testBoxFindsShapesWhoseCoveringsCrossTheAntimeridian` compares random boxes with the rows. It failed without the fix.
