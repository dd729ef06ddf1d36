# Mitred, bevelled and negative buffers missed their area

**Shown by** `buffer-beyond-its-tolerance`: up to 49% too small.

**Found by** the review of 2ac506ec.

**Cause.** JTS smooths its input by 1% of the distance, and drops real corners in doing so.

**Fix.** No smoothing, but for round, positive buffers, where it is a fifth of what it was. Of 3,185 random shapes of up to 13 vertices, 66
were over 0.1% from PostGIS's area before, and none is now. Of 480 jagged lines of 150 vertices with mitres, bevels or flat ends, 201 were
and 54 are, by up to 2.6%: PostGIS smooths those, each side apart, which JTS's interface does not let us imitate.

**Test.** `OddShapesTest.aBufferKeepsTheCornersOfItsShape`.

**Cost.** More work for dense shapes and long distances; not measured.

**Attacked.** Somebody else built the true buffers of those 54 lines, as unions of a rectangle for each edge and a wedge for each corner. For the 35 with
mitres or bevels Geoquilt is within 0.01% of it, and PostGIS is the one that is off. The 19 with flat ends all have a distance of 100, for a line about
150 long. Both systems lack 14 to 21% of that union, and Geoquilt is the nearer in 18. Building the union would move far from PostGIS, and no
smoothing tried matches it, so that stayed open until [`flat-ends-of-a-wide-buffer`](flat-ends-of-a-wide-buffer.md), which smooths as PostGIS does.
