# A folder key turned degrees into metres

**Shown by** the case `folder-key-turns-degrees-into-metres`: footprints under `epsg=32633` were stored 5,000 km off.

**Found by** an independent test of the later fixes to files. Those fixes had caused it.

**Cause.** The key counted like a `.prj`, which is believed, and not like a column, which is questioned beside numbers that could be degrees.

**Fix.** Keys are questioned like columns.

**Test.** `DeclaredPlacesTest.testFolderKeysAreQuestionedLikeColumns` failed without the fix.

**Cost.** None.
