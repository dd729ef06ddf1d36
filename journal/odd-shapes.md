# Odd shapes: a rule for Z and M, and a sweep that leaves no function out

**Problem.** PostGIS's own test suite showed that overlays threw on shapes with Z or M, that new
vertices got the measure 0, and that several functions failed on empty or degenerate shapes. Our
comparison with PostGIS had missed them all. It named its functions by hand, and gave Z and M only
to the accessors and the output formats.

**Why JTS threw.** Our flat vertices reach JTS as `CoordinateXY`, and those with a measure as
`CoordinateXYM`. Both refuse to be given a Z, which an overlay does as soon as one input has any.
JTS interpolates Z where edges cross, and knows nothing of M.

**Options.**
- Flatten every argument. It is the least code, but PostGIS keeps Z through an overlay.
- Compute in the plane and find each vertex's Z afterwards. That is a second implementation of what
  JTS does, with other guesses than GEOS's. It was not built.
- **Chosen:** each function names one of three rules (`DimensionRule`), which converts the arguments
  to vertices that JTS can change and gives the result its dimensions. Flat arguments go straight
  through. What must keep M does not use JTS: `LinearReferencing`, `Boundaries`, `Segmenting`.

At first a part of a result without any Z got the mean of the others. That invents heights, and
PostGIS does not, so such a result is now flat.

**The sweep** (`ShapeSweepTest`) reads the signatures from the function library and the aggregates from
PostGIS's catalog. It makes about 360,000 calls on 62 shapes and their pairs, in 28 s on three cores.
A query for each call was never tried, since at a millisecond each that is six minutes. Our side calls
the evaluator, and PostGIS gets each signature's calls as one array. Only aggregates go through a cluster.

With the rules in place and nothing else mended, 56,524 calls differed. Many were PostGIS's own errors and
mistakes, which are listed with their reasons in `KnownDifferences`. About one call in ten falls under
that list, and nearly half of those are the operators that sort or that PostGIS lacks. PostGIS 3.3.2 also crashes
in nine functions on a collection with an empty part, so those calls are not made. Wrong answers of ours
that nobody had reported:
- `ST_Collect` of a flat point and one with Z silently dropped or invented the Z.
- `ST_IsSimple` was false for a line whose last vertex repeats.
- `ST_Centroid` of a geography without length was `POINT(0 0)`.
- `ST_Relate` took the dimension of a collection's empty member for that of its interior.
- `ST_Snap` moved every vertex near a target, where PostGIS moves the nearest.
- JTS's GeoJSON reader made `[]` a vertex at 0 0. Ours replaced it, and a dependency went.

**What the list can hide.** One entry, for pairs of collections, was wide enough to cover the fault in
`ST_Relate`, which had been seen a moment before. So an entry now demands what can still be demanded: the
same answer in the plane, or the same as without the empty parts. An entry that no longer occurs fails the test.

The shapes have round coordinates, which hides rounding. Two runs on 40 random shapes each found that
`<#>` and the bounds of `ST_VoronoiPolygons` work in single precision in PostGIS. They also showed
differences that remain, and that [docs/sql.md](../docs/sql.md#known-differences) lists.

**Errors.** Every `IllegalArgumentException` used to become 22023 with JTS's words, which dressed our own
bugs as bad input. Now arguments are checked first. If JTS still throws, `ShapeFailures` looks for an
invalid argument and names its defect, or else says with 0A000 that the call could not be computed.
`ShapeFailuresTest` makes 18,000 calls with NaN, infinities and numbers near the limits of a double. It found a
stack overflow, and a buffer that had not ended after three seconds.
