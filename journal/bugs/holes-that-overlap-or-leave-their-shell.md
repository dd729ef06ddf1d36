# Points in two holes were inside, and a hole beside its shell gave two answers

**Shown by** a sibling of `distance-to-collected-polygons-that-overlap`: `ST_MakePolygon` with two holes that overlap held 1,180 points for PostGIS's 1,116, and their distances were 0.
With a hole across the shell, `ST_Contains` gave 260 in a join and 244 row by row. As a geography, stored too, a join gave 100 and the function 164.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** The parity of all rings is the polygon only if its holes are apart and inside. And a polygon's box is its shell's.

**Fix.** On the plane, chains do not suit such a polygon, and the functions cut its holes out by an overlay (`Irregularities.withHolesCutOut`). On the globe PostGIS goes by parity, and so does Geoquilt;
a hole beyond the shell's box gives the shape an unbounded bulge, so that every search finds it.

**Test.** `IrregularShapesTest.aPolygonIsItsShellWithoutAnyOfItsHoles`, `onTheGlobeAHoleBesideItsShellIsSearchedToo` and `soIsOneBesideATinyShell`.

**Cost.** A polygon with holes is checked for validity when a function or a search of computed shapes prepares it, and a distance join on the globe decodes stored shapes that may have holes. Not measured.

**Then** `stray-holes-of-earlier-builds`. The catalog does not know of such a geography that an earlier build stored: after an upgrade from 2ac506ec a left join found 4 of its 8 points, and all 8 in a copy of the table.
Only the rows can tell. So the bulge of all earlier parts with shapes is taken as unbounded, as [that of giants was](giant-geography-whose-parts-overlap.md), unless the column's type excludes polygons.
`TableIndex` has `rings_examined` in place of `overlaps_examined`. After such an upgrade all 8 were found. The tests are in `ChunkMessagesTest`.

That **costs** until the table is copied with `CREATE TABLE AS`: its searches ask all its tiles, so one that is lost fails them all. A halo join first finds the shapes that really stray, and one at the gateway now does so too
(`aJoinAtTheGatewayFetchesOnlyTheShapesThatStray`); it had fetched the whole table. On two workers, with 300,000 polygons, in single warm runs: a left join from 2,000 sorted rows took 1.1 s for the copy's 0.8, and 5.2 s without that step;
an inner join 0.5 for 0.4, and a window as long. Summing up the parts anew in the controller would end the cost, but needs a new request and a part that changes under its id.

**Attacked.** Holes that overlap, nest or cross the shell held PostGIS's points, in joins and row by row. Distances to the first and last kind differ from PostGIS's: here they are to the shell without its holes, as the documents say.

**Attacked** by an independent test, at 9db9cf50. Stray holes that 0.1 and 2ac506ec stored were found after the upgrade, appends, deletes and splits (from 2ac506ec also after a rebalance, a kill of all nodes and a copy), and 151 random joins from sorted rows or VALUES to shapes across the antimeridian and the pole, also in a writing transaction, had PostGIS's rows.
