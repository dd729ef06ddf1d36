# A companion in another letter case was ignored, and so were a zip's backslashes

**Shown by** the case `load-passes-over-files-without-a-word`: `sites.prj` beside `Sites.shp` was neither read nor named. A zip from PowerShell 5 lost its `year=2020` columns.

**Found by** an independent test of outside services and formats.

**Cause.** Four places decided what belongs to a file. The one that left companions out of the load ignored letter case, and the three that read them did not.

**Fix.** `Siblings` is the only lookup. A companion with the same stem wins, one with a namesake's stem is not taken, and two candidates are refused. Names in a zip get slashes.
An unpacked Darwin Core archive is now treated as a zipped one, where it used to load `verbatim.txt` as well.

**Test.** `PassedOverFilesTest`: `testCompanionMayHaveAnotherLetterCase`, `testFileThatIsNamedAloneHasItsCompanions`, `testFoldersGiveColumns` and `testDarwinCoreDescriptorGovernsOnlyItsOwnFolder`. Each failed without the fix.

**Cost.** A file's folder is listed once. For one S3 object that may have companions, its whole folder is listed, which takes a request for each 1,000 objects.
