# A folder was taken for a marker of its name

**Shown by** its test: `_metadata/b.csv` was left out without a note.

**Found by** an independent test of the fixes to files, which saw it once.

**Cause.** Every part of a path was compared with the markers.

**Fix.** Only the name of the file is, and the folder `__MACOSX`.

**Test.** `PassedOverFilesTest.testFolderIsNotTakenForAMarkerOfItsName` failed without the fix.

**Cost.** None.
