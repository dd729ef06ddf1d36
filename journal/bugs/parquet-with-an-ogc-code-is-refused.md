# Parquet in `OGC:CRS83` was refused

**Shown by** the case `parquet-with-an-ogc-code-is-refused`.

**Cause.** Three places read codes, and each knew at most `CRS84`. A CSV column `crs` with `OGC:CRS27` was worse off than the Parquet file, since a value that is not understood does not count there.

**Fix.** `SystemCodes` reads CRS84, CRS84h, CRS83 and CRS27 as a short code, a URN or a URL, for Parquet, PROJJSON, GeoJSON, FlatGeobuf and columns of systems.

**Test.** `ParquetSystemsTest.testCodeOfTheOgcIsKnownInEveryFormat` failed without the fix.

**Cost.** None.
