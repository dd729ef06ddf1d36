# Two ways of naming a reference system were ignored

**Shown by** its tests: a folder `epsg=4301`, and the value `EPSG:4301 - Tokyo` in a column `crs`, left places 400 m off.

**Found by** an independent test of files, by reading.

**Cause.** Folder keys were added after the geometry was made, and a code had to end its value.

**Fix.** A folder's keys declare a system by the same code as a Darwin Core descriptor's constants. A value may have its one code anywhere.

**Test.** `DeclaredPlacesTest.testFolderThatNamesASystemIsObeyed` and `testCodeMayStandBesideItsName` failed without the fix.

**Cost.** None.
