# `load` and `query` did not know added reference systems

**Found by** [an earlier fix](own-reference-system-cannot-be-exported.md), which left it open.

**How it showed.** A load that had to reproject, and the export of a recursive query, failed with "Cannot find SRID".

**Cause.** The client had only the built-in tables. An export had the server transform, through a subquery, which a recursive query cannot be.

**Fix.** `ClusterSystems` fetches the added definitions, and the client transforms with the same function as the server.

**Test.** `DeclaredPlacesTest.testLoadReprojectsFromAndToAnAddedSystem` and `testRecursiveQueryExportsAnAddedSystem` failed without the fix.

**Cost.** Each load has one more query of the catalog, and reads `spatial_ref_sys` if systems were added.
