# A shape for the second spatial column filled the first too

**Found by** an independent test of files.

**How it showed.** A file with `dropoff` alone gave each trip a `pickup` at the same place.

**Cause.** A file's only shape was always its geometry, which goes into the first spatial column.

**Fix.** A field that has the name of a further spatial column fills only that, unless its name is a usual one such as `geom`, or `--wkt` names it.

**Test.** `DeclaredPlacesTest.testShapeNamedAfterAFurtherColumnFillsOnlyThat` failed without the fix.

**Cost.** A load that is meant to fill both needs `--wkt`.
