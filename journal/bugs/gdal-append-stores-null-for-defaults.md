# GDAL stored NULL in place of a default

**Shown by** `gdal-append-stores-null-for-defaults`: `-append` with COPY left `status` NULL.

**Found by** the review of 2ac506ec.

**Cause** `pg_attrdef` was empty, so GDAL sent NULL for the field that it lacked.

**Fix** `PgConstraints` fills `pg_attrdef`, `atthasdef` and `column_default`, with `nextval` for a serial column.

**Test** `CatalogForToolsTest.defaultsAreShown`, `ToolsTest.gdalKeepsDefaultsAndSerialValuesInATableOfAnyName`.

**Cost** None in format or protocol. Speed: not measured.

**Attacked.** Someone who did not write the fix appended to and exported five tables with defaults, serial and generated columns, with and without COPY; the rows were those of PostGIS, and editing in QGIS behaved as before.
