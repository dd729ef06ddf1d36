# QGIS saved NULL in place of defaults

**Shown by** a feature added in QGIS to a table with `status text DEFAULT 'open'`: it was saved with NULL. With a serial key it failed with 23502, and so did the import of a layer. Found by an independent test of clients.

**Cause** A result's description named no table and no column. QGIS takes those from `SELECT * FROM t LIMIT 0`, and without them never looks up a default.

**Fix** A column of a query that shows a table's or a view's unchanged has its `ColumnOrigin`, which the description sends as in PostgreSQL. Those of a `RETURNING` still have none.

**Test** `ProtocolTest.aResultNamesTheColumnsThatItShowsUnchanged`; `ToolsTest.qgisReadsEveryTypeAndEdits`.

**Cost** Drivers that are asked for a result's metadata now query the catalogs; not measured.
Some edits still fail with an error, as [listed](../../docs/clients.md). One is that of a table without a key: an `UPDATE` gives a row another `oid`, so allowing it would lose later edits silently.

**Attacked** by an independent test, at e8c06345. QGIS's defaults and edits of 33 types and pgJDBC's updatable results agreed with PostGIS but for the documented nextval errors; in 39 queries no column named a wrong origin, though that of USING, of a cast that changes nothing, or of an outer column in LATERAL names none.
