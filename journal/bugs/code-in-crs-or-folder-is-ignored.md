# An unknown code in a column `crs` or a folder was ignored

**Found by** an independent test of the latest fixes to files.

**How it showed.** Degrees under `srid=6301` were stored as WGS 84, 463 m off.

**Cause.** [The first fix](unknown-code-beside-degrees-is-ignored.md) checked only some columns.

**Fix.** All declarations of a row are checked together. Only a bare number under `crs` or `srs` may be something else.

**Test.** `DeclaredPlacesTest.testUnknownCodeIsRefusedWhereverItStands` failed without the fix.

**Cost.** None.
