# A second shape of CSV was not reprojected

**Found by** an independent test of files. The next one found the same in Shapefiles, and that the first fix read rows of one column differently (`second-shape-changes-its-system-by-row`).

**How it showed.** It kept its numbers under the column's SRID, 5,700 km off, and the load exited with 0.

**Cause.** Only fields with a spatial type were reprojected. Text went to `COPY` as it was. The first fix chose a system by the size of each row's numbers.

**Fix.** Such a shape is in its row's system unless it names one, and its numbers can only make the row bad. A column without an SRID stores it as it is. If the file is only taken to be in degrees and the column is projected, the shapes are in the column's system, and one that may be degrees is refused.

**Test.** The tests `DeclaredPlacesTest.testFurtherShape...` failed without the fixes.

**Cost.** Ambiguous files need `--from-srid` or a prefix `SRID=`. Further points in WKB without an SRID leave the fast reader.
