# Columns of minutes were ignored

**Found by** an independent test of files.

**How it showed.** `LATDEG,LATMIN,LATSEC` loaded at whole degrees, 114 km off.

**Cause.** Only columns of signs questioned a pair of coordinates.

**Fix.** A pair is not taken if both of its columns have one of minutes. The load fails, and names `--longitude`.

**Test.** `DeclaredPlacesTest.testDegreesBesideTheirMinutesAreRefused` failed without the fix.

**Cost.** None.
