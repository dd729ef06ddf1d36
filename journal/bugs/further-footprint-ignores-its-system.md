# A footprint beside coordinates ignored its own system

**Found by** an independent test of the latest fixes to files. [One of them](second-shape-of-csv-is-not-reprojected.md) caused it.

**How it showed.** `geodeticDatum` shifted it by 464 m, though `footprintSRS` said 4326.

**Cause.** A further shape took the system of the row's coordinates.

**Fix.** `footprintSRS` goes first for such shapes.

**Test.** `DeclaredPlacesTest.testFurtherFootprintIsInItsOwnSystem` failed without the fix.

**Cost.** None.
