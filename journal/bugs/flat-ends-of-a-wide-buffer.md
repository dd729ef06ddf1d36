# Wide buffers with flat ends, mitres or one side missed PostGIS's area

**Shown by** `flat-ends-of-a-wide-buffer`: 2.6% off. Then by 1,980 random lines and polygons, in every style, at distances of -10 to 1,000:
515 were over 0.1% off. At 10,000 a one-sided buffer was up to thousands of times as large as PostGIS's.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A flat end or a mitre reaches far in the direction of one edge, so it matters which edges count. GEOS 3.11 passes over an inner corner
if the edge before it is shorter than 1% of the distance, on each side apart. JTS 1.20 drops other corners, or none, and gives an outer corner of
under 0.05 radians one vertex, where GEOS does that under 0.001.

**Fix.** `StyledBuffer` chooses the corners by GEOS's rule, joins JTS's raw offset curves into one rim, and lets JTS resolve that. Of the 1,980, 37 still differed.
36 are closed lines at 1,000, where PostGIS leaves a [false hole](../../docs/sql.md#known-differences).
The last was 0.2% off, before gentle corners got their mitres.
Round buffers are now made in the same way, and then checked as before: with `quad_segs=2` they had been up to 4% off, and one of a dense polygon 0.11%. A closed line is the difference
of two areas' buffers, since with mitres or bevels it had false holes here too, and up to 14 times PostGIS's area.

**Test.** `ExtremeShapesTest.aWideBufferOfAJaggedShapeIsWithinItsTolerance`.

**Cost.** Such a buffer is now as far from the ideal shape as PostGIS's is. In single runs on a busy machine, round buffers of a line of 10 vertices took two to three times the CPU,
and those of 1,000 to 10,000 vertices from a twentieth, at long distances, to several times at short ones, where they take milliseconds.

**Attacked.** Someone who did not write the fix compared 1,500 buffers in eleven styles, of lines that double back, polygons with holes and collections. One area was over 0.1% off: 1.5%, for one side of a collection with a polygon in it.
A one-sided buffer of a line with Z is flat here, and has Z in PostGIS.
Somebody else compared 5,198 more, and joins on mitred, square and one-sided buffers, which had PostGIS's pairs: the planner assumes nothing of a buffer's reach.
No default buffer of an open line or a valid polygon was off, but for a distance of 10⁻⁹ at coordinates of millions. Closed lines and polygons that cross themselves differ mostly where PostGIS loses a part.

**Then** `offsets-beyond-their-tolerance`. Of 8,385 more buffers, 325 differed by over 0.1% other than by a filled hole, all but three of them of closed lines; some lacked a quarter or a half of their area.
A closed line is not the difference of two areas' buffers, since its inner curve can reach out beyond the outer one, and one that crosses itself had been left to JTS. A coarse round buffer with a false hole as small as a speck was built anew from circles, which are larger.
`RawOffsets` now makes the curves of all lines, with the corners that GEOS 3.11 gives them, as read in its source. What those cancel in the middle of a closed line is given back, and a speck is filled.
`ST_OffsetCurve` is such a curve unless it needs trimming. Of 9,148 buffers, 74 then differed other than by a filled hole, all of closed lines. In 73 PostGIS's is the smaller, in most by far, having lost its middle;
the other has an overlapping spike there, and here has the area of PostGIS's buffer of the polygon. The tests are `andThatOfAThinClosedLine` and the three beside it.
Mitred buffers of rounded polygons were up to 0.15% too small for the same reason as the offset curve, so their rings are offset likewise: of 5,897 buffers of polygons, 52 had differed, and then none.
In one run each on a busy machine, those took a third to a half more CPU. Lines were not measured.
Someone else then compared 5,000 more, of polygons and collections. Of the 4,725 valid shapes, 10 had differed by over 0.1%, and then none. Of the 275 invalid ones, which cannot be stored, 37 had, and then 40.
`ShapeSweepTest` showed that a triangle shrunk by its inner radius now left a speck, so vertices that all but coincide are merged (`aTriangleThatShrinksToAPointIsEmpty`).
Where a turned polygon shrinks exactly to a line, rounding decides whether a sliver of no area is left, in PostGIS too: of 294 buffers chosen for that, 7 had differed in their number of parts, and now 16, with equal areas.

**Attacked** by an independent test, at 9db9cf50. Of about 2,600 buffers in up to twelve styles (closed lines, holes, collections, buffers of buffers, geography, distances from 1e-14 to 1e12), some 40 differed, and those that were examined were holes or middles that PostGIS loses, distances at the limit of precision, and one shrunk buffer at coordinates of 2e7 that was 0.3% off; 98 of 599 offset curves of jagged lines differed, the four that were examined at tight turns and as in 2ac506ec.
