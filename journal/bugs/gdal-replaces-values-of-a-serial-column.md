# GDAL dropped the values of a serial column

**Shown by** `gdal-replaces-values-of-a-serial-column`: survey 100 was stored as 1, and an export lacked the column.

**Found by** the review of 2ac506ec.

**Cause** `pg_index` showed the first serial column as a primary key, so GDAL took it for the feature id.

**Fix** Only a primary key is shown as one. QGIS falls back on `oid`.

**Test** `CatalogForToolsTest.aSerialColumnIsNoKey`, `ToolsTest.gdalKeepsDefaultsAndSerialValuesInATableOfAnyName`.

**Cost** None in format or protocol. Speed: not measured.

**Attacked.** Someone who did not write the fix appended to and exported five tables with defaults, serial and generated columns, with and without COPY; the rows were those of PostGIS, and editing in QGIS behaved as before.
