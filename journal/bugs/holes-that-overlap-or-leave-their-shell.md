# Points in two holes were inside, and a hole beside its shell gave two answers

**Shown by** a sibling of `distance-to-collected-polygons-that-overlap`: `ST_MakePolygon` with two holes that overlap held 1,180 points for PostGIS's 1,116, and their distances were 0.
With a hole across the shell, `ST_Contains` gave 260 in a join and 244 row by row. As a geography, stored too, a join gave 100 and the function 164.

**Cause.** The parity of all rings is the polygon only if its holes are apart and inside. And a polygon's box is its shell's.

**Fix.** On the plane, chains do not suit such a polygon, and the functions cut its holes out by an overlay (`Irregularities.withHolesCutOut`). On the globe PostGIS goes by parity, and so does Geoquilt;
a hole beyond the shell's box gives the shape an unbounded bulge, so that every search finds it.

**Test.** `IrregularShapesTest.aPolygonIsItsShellWithoutAnyOfItsHoles`, `onTheGlobeAHoleBesideItsShellIsSearchedToo` and `soIsOneBesideATinyShell`.

**Cost.** A polygon with holes is checked for validity when a function or a search of computed shapes prepares it, and a distance join on the globe decodes stored shapes that may have holes. Not measured.
The catalog does not know of such a geography that an earlier build stored, so searches of its table can miss it until the table is copied. `SELECT count(*) FROM t WHERE NOT ST_IsValid(g::geometry)` finds the candidates.

**Attacked.** Holes that overlap, nest or cross the shell held PostGIS's points, in joins and row by row. Distances to the first and last kind differ from PostGIS's: here they are to the shell without its holes, as the documents say.
