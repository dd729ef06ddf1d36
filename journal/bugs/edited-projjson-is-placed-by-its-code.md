# An edited PROJJSON was placed by its old code

**Shown by** its test: a site was stored 470 km from its place.

**Found by** an independent test of the fixes to files, which saw it once.

**Cause.** Only the id was read, though well-known text is compared with its code.

**Fix.** Each parameter's value must occur in the listed definition of that code. Names are not compared, since the two formats use different ones. In a trial of this rule on 3,594 unedited definitions from PROJ, three were wrongly refused: 3468, 5329 and 5330. Those need `--from-srid`.

**Test.** `DeclaredPlacesTest.testEditedProjJsonIsNotPlacedByItsOldCode` failed without the fix.

**Cost.** None.

**Left.** An edited unit or ellipsoid is not noticed, nor a parameter that was set to 0.
