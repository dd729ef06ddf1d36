# A second shape of CSV was not reprojected

**Found by** an independent test of files.

**How it showed.** It kept its numbers under the column's SRID, 5,700 km off, and the load exited with 0.

**Cause.** Only fields with a spatial type were reprojected. Text went to `COPY` as it was.

**Fix.** Such a shape is in its row's system unless it names one. Numbers that cannot be degrees, in a row that is in degrees, still get the column's SRID. Numbers that may be degrees, in a projected row and for a column in degrees, are refused.

**Test.** The three tests `DeclaredPlacesTest.testFurtherShape...` failed without the fix.

**Cost.** In a column without an SRID, such a shape now gets 4326, as the first does. Further points in WKB without an SRID leave the fast reader.
