# A second shape of our own CSV lost SRID 4326 in a column without an SRID

**Found by** an independent test of files. A second shape of GeoJSON, which is a text among the properties, had the same fault.

**How it showed.** The coordinates were kept, and the SRID was 0.

**Cause.** The export had the same text for SRID 0 and 4326, and such a column stores the text as it is.

**What failed.** [Giving 4326 to numbers that may be degrees](second-shape-of-csv-is-not-reprojected.md) mixed two systems in a column of local metres, and was taken back. No reader can bring back what the writer left out.

**Fix.** Every shape is written with its SRID. The one exception is a main geometry in 4326, for which `load` assumes that, and which GDAL must be able to read. It is the column that `load` would choose by its name, or else the first spatial one.
Hexadecimal EWKB lost, because people cannot read it.
A further shape that named its column's own SRID used to go to `COPY` untouched, so the prefix would have ended `--make-valid` and `--round` for it. It is now fitted like any other.

**Test.** `DeclaredPlacesTest.testFurtherShapeOfOwnCsvKeepsItsSystem` and `FurtherShapesTest.testExportKeepsTheSystemOfEachFurtherShape` failed without the fix.

**Cost.** A program that reads a further column as plain WKT needs `ST_AsText` in the query.
