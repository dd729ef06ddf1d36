# An export of an added system needed a right on `spatial_ref_sys`

**Found by** an independent test of the latest fixes to files. [One of them](client-lacks-added-systems.md) caused it.

**How it showed.** Once `SELECT` on `spatial_ref_sys` was revoked, GeoJSON and GeoParquet of an added system failed with "Cannot find SRID". The user's `ST_Transform` still worked.

**Cause.** The client transforms, and could not read the definitions. The same held for `load` and the console.

**Fix.** They ask the function `geoquilt_added_systems()`, which returns what `ST_Transform` uses and needs no right either.

**Test.** `DeclaredPlacesTest.testExportNeedsNoRightOnTheSystems` failed without the fix. `MapTilesTest` runs with the right revoked.

**Cost.** Any role can read the added definitions, which it could work out from `ST_Transform` before.
