# Small wrong answers of the catalogs

**Shown by** No case. `pg_get_serial_sequence`, `to_regclass('t_id_seq')`, `indkey[0]` and the length of a `char(n)` in `information_schema.columns` were NULL. `relispopulated` was always true, `information_schema` listed materialised
views, and `obj_description` ignored the catalog that it was given.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Each was left out as something that no tool read.

**Fix** Each is PostgreSQL's. `indkey` has since become [an `int2vector`](small-silent-differences.md).

**Test** `CatalogForToolsTest.sequencesLengthsAndMaterialisedViewsAreShownAsInPostgresql` and `theColumnsOfAnIndexAreCountedFromZero`.

**Cost** None.

**Attacked.** Someone who did not write the fix compared what psql, SQLAlchemy, GDAL, QGIS and pgJDBC read from the catalogs with PostgreSQL's. An identity was shown with a default, and `pg_get_serial_sequence` of an unknown
table or column was NULL. Both are mended (`SmallAnswersTest`).
