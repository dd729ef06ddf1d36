# Shapes in an added reference system could not be exported

**Shown by** the case `own-reference-system-cannot-be-exported`: GeoParquet and GeoJSON failed with "Cannot find SRID".

**Found by** an independent test of clients.

**Cause.** The client transforms shapes itself, and knows only the built-in systems.

**Fix.** In a cluster with added systems, `ConvertedQuery` has the server transform them.

**Test.** `DeclaredPlacesTest.testAddedSystemIsExportedAsDegrees` failed without the fix.

**Cost.** Such a query starts twice.

**Left.** The console's map and download, and a `load` that must reproject, still know only the built-in systems.
