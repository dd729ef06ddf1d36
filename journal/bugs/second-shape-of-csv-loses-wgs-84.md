# A second shape of our own CSV loses SRID 4326 in a column without an SRID (open)

**Found by** an independent test of files.

**How it shows.** The coordinates are kept, and the SRID is 0. Release 0.3 does the same.

**Cause.** CSV has the same text for SRID 0 and 4326, and such a column stores the text as it is.

**What was tried.** [Giving 4326 to numbers that may be degrees](second-shape-of-csv-is-not-reprojected.md) mixed two systems in a column of local metres, and was taken back. Writing `SRID=4326;` would mend it, but GDAL cannot read that.

**Test.** `DeclaredPlacesTest.testFurtherShapeOfOwnCsvKeepsItsSystem` is expected to fail.
