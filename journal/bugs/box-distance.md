# The distance of boxes was NULL beside an empty shape

**Found by** an independent test of answers.

**How it showed.** `NOT geom <#> point < 1` lost the rows with empty shapes.

**Cause.** PostGIS gives the greatest `real` there. The difference had been listed in the comparison with PostGIS as harmless.

**Fix.** The operator gives that number, and the exception is gone from `KnownDifferences`.

**Cost.** None.

**Test.** An entry of the transcript `scalars.sql`, which failed without the fix, and `ShapeSweepTest`.
