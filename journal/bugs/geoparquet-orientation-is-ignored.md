# The larger side of a ring was stored as the smaller

**Shown by** a file that pyarrow wrote: a clockwise triangle in a file with spherical edges and the orientation `counterclockwise` was stored as the triangle.

**Found by** the list of known faults, since the manual admitted it.

**Cause.** The loader did not read `orientation`. A geography always means the smaller side, as in PostGIS.

**Fix.** Such a polygon is a bad row, with a message that says how to mend the file. Cutting it into smaller parts lost, since that would store other vertices than the file has.

**Test.** `DeclaredPlacesTest.testLargerSideOfARingIsNotStoredAsTheSmaller` failed without the fix.

**Cost.** The shapes of an oriented, spherical file are parsed twice.
