# An unknown code beside degrees was ignored

**Found by** an independent test of files.

**How it showed.** A longitude and latitude beside `EPSG:6301` were stored as WGS 84, 463 m off.

**Cause.** A system that was not known to be in degrees counted as a projected one, which never governs degrees.

**Fix.** Such a row is bad, and the message names `--from-srid`.

**Test.** `DeclaredPlacesTest.testUnknownCodeBesideDegreesIsRefused` failed without the fix.

**Cost.** None.
