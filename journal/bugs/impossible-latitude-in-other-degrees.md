# Impossible latitudes were stored from other systems of degrees

**Shown by** the case `impossible-latitude-in-other-degrees`: metres from NAD83 became `SRID=4326;POINT(500000 4000000)`.

**Found by** an independent test of files.

**Cause.** Only a source in 4326 was checked.

**Fix.** `ShapeFitter` checks before and after the transformation, in any system of degrees. The fast reader asks the same predicate.
A first attempt used `Geometries.canBeGeography`, which lists only some of those systems, and not the Tokyo datum.

**Test.** `DeclaredPlacesTest.testImpossibleLatitudeIsRefusedInAnyDegrees`. Without the fix, the load succeeded.

**Cost.** None.
