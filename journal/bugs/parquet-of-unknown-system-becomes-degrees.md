# Parquet of an unknown system became degrees

**Shown by** the case `parquet-of-unknown-system-becomes-degrees`.

**Cause.** `srid:0` means "unknown", but was read as the code 0. A shape with the SRID 0 then takes its column's system unchanged. `EPSG:0` did the same in every format.
A further column of an unknown system had a second fault: it is passed on as bytes, and an existing spatial column took those for a shape in the system of the row's geometry.

**Fix.** `SystemCodes` knows no code 0, so the file needs `--from-srid`. A row now tells the system of each field by itself, and has none for such a column. That column still loads as `bytea`, or into a `geometry` without an SRID.

**Test.** `ParquetSystemsTest.testUnknownSystemIsRefusedUntilItIsNamed` and `testFurtherColumnOfUnknownSystemDoesNotGetThatOfTheGeometry` failed without the fix.

**Left as it is.** A file that says nothing of its system is still taken for 4326, as the manual says, and its numbers must fit the globe. GeoArrow without a `crs`, a Shapefile without a `.prj` and GeoPackage's "undefined geographic" system count as that.
