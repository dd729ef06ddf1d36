# Points in two holes were inside, and a hole beside its shell gave two answers

**Shown by** a sibling of `distance-to-collected-polygons-that-overlap`: `ST_MakePolygon` with two holes that overlap held 1,180 points for PostGIS's 1,116, and their distances were 0.
With a hole across the shell, `ST_Contains` gave 260 in a join and 244 row by row. As a geography, stored too, a join gave 100 and the function 164.

**Cause.** The parity of all rings is the polygon only if its holes are apart and inside. And a polygon's box is its shell's.

**Fix.** On the plane, chains do not suit such a polygon, and the functions cut its holes out by an overlay (`Irregularities.withHolesCutOut`). On the globe PostGIS goes by parity, and so does Geoquilt;
a hole beyond the shell's box gives the shape an unbounded bulge, so that every search finds it.

**Test.** `IrregularShapesTest.aPolygonIsItsShellWithoutAnyOfItsHoles`, `onTheGlobeAHoleBesideItsShellIsSearchedToo` and `soIsOneBesideATinyShell`.

**Cost.** A polygon with holes is checked for validity when a function or a search of computed shapes prepares it, and a distance join on the globe decodes stored shapes that may have holes. Not measured.

**Open** as `stray-holes-of-earlier-builds`. The catalog does not know of such a geography that an earlier build stored: after an upgrade from 2ac506ec a left join found 4 of its 8 points, and all 8 in a copy of the table.
Only reading every row could tell. The bulge of all earlier geography polygons could be taken as unbounded, as [that of giants is](giant-geography-whose-parts-overlap.md), and that was measured on a table of 300,000 with such a bulge:
six questions took as long as without, but a left join from 2,000 sorted rows took 2.7 and 3.6 s for 0.15 and 0.6, since each probe then reaches every row. Every upgraded table of valid polygons would pay that, for an invalid shape
of which PostGIS itself says both: a point in such a hole was inside in its join, and outside as a constant. So it was not done.

**Attacked.** Holes that overlap, nest or cross the shell held PostGIS's points, in joins and row by row. Distances to the first and last kind differ from PostGIS's: here they are to the shell without its holes, as the documents say.
