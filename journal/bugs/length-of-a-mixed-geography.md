# The length of a mixed geography differed from PostGIS's

**Found by** an independent test of answers.

**How it showed.** On geography, `ST_Length` of a collection counted only its lines, and `ST_Perimeter` only its polygons. PostGIS 3.3 counts all edges in both.

**Cause.** The planar rule had been used on purpose, but the manual did not list the difference.

**Fix.** Both follow PostGIS, and the exception is gone from `KnownDifferences`.

**Cost.** These two no longer add up over the parts of a union, so a large union is assembled before they measure it.

**Test.** An entry of the transcript `scalars.sql`, which failed without the fix, and `ShapeSweepTest`.
