# Small differences from PostGIS's shapes

**Found by** the list of known faults of 7e613a31.

**How it showed.** On a grid of 0.1, `ST_ReducePrecision` rounded 262 of 601 multiples of 0.05 differently. A line from 0 to -0 was closed.

**Cause.** JTS was given the grid's inverse to multiply by, where GEOS divides by the grid. PostGIS compares the bytes of a line's ends.

**Fix.** Both follow PostGIS, and so does `ST_Boundary`. On five grids, all 601 values now agree.

**Test.** The three cases of `SmallDifferencesTest.testHalvesAndNegativeZeros` failed without the fix.

**Cost.** None.

**Left on purpose.** These were judged, and not attempted. [Offset curves](offset-curve-differs.md) were mended later. PostGIS 3.3 denies that a geography covers itself. To follow it, or to refuse, would lose right answers.
Where an overlay's inputs give a place two heights, neither is more right. Of 790 small random overlays, two differed in a height, and both guessed it for a flat input.
A refusal would stop the ordinary clipping of shapes with heights. 
`ST_RemoveRepeatedPoints` shares its test with `ST_SnapToGrid`, whose rounding makes a -0 that must equal 0.

**Settled for release 0.5,** by asking PostGIS 3.3.2 (GEOS 3.11) and 3.6.3 (GEOS 3.14) the same random questions. Each is now a stated limit in docs/functions.md.

| | PostGIS | Geoquilt |
|---|---|---|
| the Z of an overlay | Both versions give `POLYGON((2 2,0 4,2 3,2 2))` and `POLYGON Z((1 1 50,4 4 10,3 1 33,1 1 50))` the common point at 36.67, but at 31 if the first ring begins elsewhere | 297 of 300 agree. Taking the height of the edge that a vertex lies on was tried: then only 916 of 1,000 agreed, since PostGIS mostly guesses too |
| `ST_Covers(g, g)` on geography | Both versions say true of a clockwise ring, and false of the same ring reversed, for all six polygons tried. Of 300 lines they deny 17 | It is always true |
| `ST_OffsetCurve` | The versions disagree on 169 of 300 lines | All 300 are those of 3.3 |
| `ST_ConcaveHull` | The versions disagree on 15 of 1,100 sets, mostly of over 50 points | All 15 are those of 3.6. Nine others differ from both, of which eight have holes allowed or lie on a lattice, where edges tie |

**The holes of a concave hull.** With holes allowed, 26 of 600 sets in general position differed from both versions. No two rings may touch, so the first hole to grow takes vertices from the others.
JTS begins with the largest triangle, and GEOS with the smallest that is large enough. JTS's order cannot be changed from outside, so `HullHoles` cuts the holes into JTS's outline.
Now all 1,800 sets in general position, with and without holes, give the hull of 3.6. The last statement of the transcript `scalars.sql` tests it.

On a lattice, where edges tie and four points share a circle, 97 of 600 differ from both. For 92 of those, PostGIS gives the mirrored set another hull than the mirror image.

**`ST_Subdivide` of polygons with holes** gives the pieces of 3.3 for 983 of 1,000. The 113 [that were counted earlier](subdivide-makes-other-pieces.md) were against 3.6, which itself differs from 3.3 for 127.
For 15 of the other 17, PostGIS gives other pieces if a ring begins elsewhere or runs the other way. 

**PostGIS has no single answer for any that remain.** Each random input on which PostGIS 3.3 and Geoquilt differ was put to PostGIS again in other spellings.

| | inputs | differ | PostGIS's answer changes | ours is one of its answers |
|---|--:|--:|---|--:|
| the Z of an overlay of triangles | 4,000 | 25 | for 24 with a ring's start or direction, and for the other with the order of the arguments | 24 |
| `ST_Subdivide` with two holes | 3,000 | 79 | for all, in 150 draws of starts and directions | 71 |
| `ST_ConcaveHull` on a lattice | 3,000 | 246 | for 231 when it is mirrored or turned, and for the other 15 when it is shifted and scaled | 151 of the 231, and all 15 |

All 246 hulls are valid and cover their points. `ShapesWithoutOneAnswerTest` has an example of each kind, and replaces the two tests that were expected to fail.
