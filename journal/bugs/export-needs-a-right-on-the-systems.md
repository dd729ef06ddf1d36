# An export of an added system needs a right on `spatial_ref_sys` (open)

**Found by** an independent test of the latest fixes to files. [One of them](client-lacks-added-systems.md) caused it.

**How it shows.** Once `SELECT` on `spatial_ref_sys` is revoked, GeoJSON and GeoParquet of an added system fail with "Cannot find SRID". The user's `ST_Transform` still works.

**Cause.** The client now transforms, and cannot read the definitions.

**What was tried.** Nothing yet. Either the server must give out the definitions, or it must transform for such a user.

**Test.** `DeclaredPlacesTest.testExportNeedsNoRightOnTheSystems` is expected to fail.
