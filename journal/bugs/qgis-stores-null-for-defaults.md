# QGIS saved NULL in place of defaults

**Shown by** a feature added in QGIS to a table with `status text DEFAULT 'open'`: it was saved with NULL. With a serial key it failed with 23502, and so did the import of a layer. Found by the tester of clients.

**Cause** A result's description named no table and no column. QGIS takes those from `SELECT * FROM t LIMIT 0`, and without them never looks up a default.

**Fix** A column of a query that shows a table's or a view's unchanged has its `ColumnOrigin`, which the description sends as in PostgreSQL. Those of a `RETURNING` still have none.

**Test** `ProtocolTest.aResultNamesTheColumnsThatItShowsUnchanged`; `ToolsTest.qgisReadsEveryTypeAndEdits`.

**Cost** Drivers that are asked for a result's metadata now query the catalogs; not measured.
Some edits still fail with an error, as [listed](../../docs/clients.md). One is that of a table without a key: an `UPDATE` gives a row another `oid`, so allowing it would lose later edits silently.
