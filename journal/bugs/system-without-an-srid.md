# `spatial_ref_sys` was said not to exist when `ogr2ogr` added to it

**Shown by** `system-without-an-srid`: `ogr2ogr -a_srs OGC:CRS84` failed with 42P01, and loaded nothing.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** GDAL 3.6 looks a system up by its numeric code, then by its exact text, and else inserts it under the next free SRID. The list is a view here, which writes do not find.
GeoJSON that names CRS84 is not affected: GDAL reads it as EPSG:4326, and it loaded so, also by way of GeoPackage, FlatGeobuf, KML, GML and shapefiles.

**First fix.** Only the error was mended: a change of the list got 0A000 and a hint. Two ways to make the load work without a writable list lost. A second row for 4326 would double every join with the list.
And PostGIS stores such a file in SRID 900914, which in another database means whatever was added first: listing it would transform those shapes wrongly.

**Fix.** The first write [turns the list into a table](../moving-in-and-out.md#added-reference-systems).

**Test.** `AddedSystemsTest`, and `ToolsTest.testOgr2ogrAddsTheSystemOfItsFile` with the real program.

**Cost.** None.

**The first fix was attacked** by an independent test, at 9db9cf50. INSERT, UPDATE and DELETE of spatial_ref_sys each got 0A000; ogr2ogr was not run for it.
