# A footprint that the user named ignored its system

**Shown by** the case `named-footprint-ignores-its-system`: `--wkt footprintWKT` left a site 460 m from its place.

**Found by** an independent test of the fixes to files.

**Cause.** `footprintSRS` was read only for a column that was found by its content, and not as well-known text.

**Fix.** It governs any column of shapes. A column of systems may hold a definition.

**Test.** `DeclaredPlacesTest.testNamedFootprintHasItsOwnSystem` failed without the fix.

**Cost.** None.
