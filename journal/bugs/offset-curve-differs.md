# `ST_OffsetCurve` differed at crossings and tight turns

**Found by** the list of known faults of 7e613a31.

**How it showed.** Of 3,000 random lines with tight turns, 941 got another curve than in PostGIS.

**Cause.** JTS gives every piece of a round buffer's side. PostGIS 3.3 gives only the first piece, of a buffer with flat ends, and may include a part of an end.

**Fix.** `TrimmedOffset` does the same. Now 2,998 have the same vertices. With round ends, about 450 still differed.

**Test.** `ShapeSweepTest` no longer excuses five calls, whose former answers were listed as different. `ExtremeShapesTest.testOffsetCurveEndsWhereItsLineCutsIt` and `testOffsetCurveFollowsAnExposedEnd` failed without the fix.

**Cost.** Where a line cuts its own curve apart, the later pieces are left out, as in PostGIS. Every curve with a corner now needs a buffer; that was not timed.
