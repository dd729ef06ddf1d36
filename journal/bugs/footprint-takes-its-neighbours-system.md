# A footprint took the system of its neighbours

**How it showed.** A file had a longitude, a latitude, a footprint in WKB and a `footprintSRS`. A footprint in ED50 among others in WGS 84 was stored untransformed, 120 m from its place. No release had this.

**Cause.** The fast path copies a column's shapes if its first one needs no change, unless the system varies from row to row. That question was asked only about the geometry, whose longitude and latitude `footprintSRS` does not govern.

**Fix.** `RowCoordinates.hasOneSystem` answers for all the shapes of a row.

**Test.** `LargeFilesTest.testEachFootprintKeepsItsOwnSystem` failed without the fix. Its control is the same footprint among the first hundred rows, which are read one by one.
