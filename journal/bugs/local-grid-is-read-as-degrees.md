# A GeoPackage's local grid was read as degrees

**Shown by** its test: a layer with the undefined Cartesian system was stored as WGS 84.

**Found by** an independent test of files, which saw it once.

**Cause.** Both undefined systems were treated alike, though one says that it is not geographic.

**Fix.** Such a layer needs `--from-srid`. GDAL gives a layer without any system the other code, so ordinary files still load.

**Test.** `DeclaredPlacesTest.testUndefinedCartesianSystemIsNotTakenForDegrees` failed without the fix.

**Cost.** None.
