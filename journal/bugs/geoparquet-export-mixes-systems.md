# An export mixed degrees with metres

**Shown by** the case `geoparquet-export-mixes-systems`. GeoJSON did the same, also in the console's download.

**Cause.** Shapes with an SRID were moved into degrees, and those without one could not be. Each file of `--files` also decided by itself whether its `crs` was null.

**Fix.** `ExportedShapes` refuses a column in which only some shapes have an SRID. Empty shapes do not count, since `coalesce(geom, 'POINT EMPTY')` is ordinary. All files of an export share it, and none writes its footer until all have their rows.
Leaving every shape unmoved under a null `crs` lost: it would still mix systems, and the first rows are written before the odd one is seen.

**Test.** `ParquetSystemsTest.testExportRefusesAColumnOfWhichOnlyAPartHasASystem`, `testEmptyShapeNeedsNoSystem` and `testFilesOfOneExportDescribeTheirShapesAlike` failed without the fix.

**Cost.** A column of 4326 and 0 needs `ST_SetSRID`, even if all its numbers are degrees. Each file of `--files` keeps its last row group, of at most 64 MiB, in memory until the slowest has its rows.
