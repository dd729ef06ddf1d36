# `ST_Subdivide` made other pieces than PostGIS

**Found by** a comparison with PostGIS before release 0.5. The sweep compared only the pieces' total area or length.

**How it showed.** `ST_Subdivide('LINESTRING(0 0,1 0,2 2,3 0,4 4,5 0,6 6)', 5)` gave 4 rows for 7. Of 300 random shapes each, 136 lines, 106 polygons and 298 polygons with holes differed.

**Cause.** PostGIS clips by the halves of the shape's own box, so a line also ends where it touches that box. The first box is in single precision, and later ones are exact.
It drops the vertices along straight edges after each cut, and cuts at a vertex of the largest hole if the holes have most vertices.

**Fix.** `DumpFunctions` does the same. Of 1,000 shapes each, all lines and multipoints are now those of PostGIS 3.6, and 998 polygons. With exact boxes throughout, only 689 lines were.

**Test.** `ExtremeShapesTest.testSubdivideMakesThePiecesOfPostgis`.

**Left.** Of polygons with holes, 113 in 1,000 differ. In those that were read, PostGIS keeps a vertex on a straight edge, where a hole touches the cut. Whether it does [depends on where a ring begins](small-shape-differences.md).
