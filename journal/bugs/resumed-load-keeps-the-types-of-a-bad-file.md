# A resumed load kept the types of a bad file

**Found by** an independent test of files.

**How it showed.** After a file was mended, `--writers` stored `01234` as 1234, and ignored a new `--text`.

**Cause.** The staging table of the failed attempt was reused as it was.

**Fix.** The types are inferred each time. If they differ, the staging table is made anew, and all shares are sent again.

**Test.** `LabelledFilesTest.testMendedFileDecidesTheTypesAnew` failed without the fix.

**Cost.** A resumed load of a new table reads its files once more.
