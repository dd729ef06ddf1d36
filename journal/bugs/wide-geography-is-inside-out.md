# A wide geography was inside out, and the world's envelope held nothing

**Shown by** `wide-geography-is-inside-out` and `world-envelope-as-geography-is-empty`.

**Found by** the review of 2ac506ec.

**Cause.** The outside was taken to hold the antipode of the rings' mean, which is sure only within a hemisphere. An edge between antipodes
has no arc.

**Fix.** A wider polygon is the side of its shell that has its holes, or else the smaller side. An edge between antipodes fails (22023)
where it is used or stored, but old backups restore.

**Test.** `WideGeographyTest`, `IrregularShapesTest.anEdgeBetweenAntipodesIsAnError`.

**Cost.** A row that release 0.1 stored with such an edge now fails the joins that reach it, until it is mended.

**Attacked.** Since one stored edge between antipodes failed other people's joins, somebody else made every write but a restore refuse it
(`IrregularShapesTest.onlyARestoreStoresSuchAnEdge`). PostGIS refuses such polygons too, though not a line of two vertices. An `UPDATE` of an old row must mend its shape.
A third person found that `ST_Segmentize` and `ST_Centroid` still made up an arc, so that the world's envelope again held nothing once it was segmentized; they now fail too.
And a line of two vertices, which had been stored before and is in PostGIS, is stored again (`aLineOfTwoAntipodesIsStoredAndHasALengthButNoMiddle`); it fails the joins that reach it, as there.
