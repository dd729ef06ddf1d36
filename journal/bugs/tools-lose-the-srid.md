# Tools lost a coordinate system

**Shown by** `ogr2ogr -sql "SELECT * FROM a;"`, which wrote a file without its system; and `Find_SRID`, which gave 0 for a table with the `enforce_srid` check of older PostGIS.
And a dump of a whole database did not load in one transaction. Found by an independent test of clients.

**Cause** A cursor's columns [named no table](qgis-stores-null-for-defaults.md). The catalog read only a type's modifiers. A dump has an empty `COPY` into `spatial_ref_sys`, which was refused.

**Fix** Cursors keep their columns' origins. `ShapeConstraints` reads the checks, in the forms that PostGIS writes. That `COPY` is refused only if it has a line.

**Test** In `CatalogForToolsTest`: `aCursorNamesTheTableOfItsColumns`, `theChecksOfOlderPostgisTablesSayWhatTheirShapesAre` and `aDumpMayAddNoCoordinateSystems`.

**Cost** Not measured. Still refused, as documented: the default of a serial column whose sequence has another name than its table's, as after a rename.

**Attacked** by an independent test, at e8c06345. 40 `ogrinfo -sql` queries, 12 forms of check, appends to a checked table and five COPYs into spatial_ref_sys gave no wrong system; `-sql` with a semicolon still loses the system of a column that is cast to its own type, where PostGIS keeps it.
