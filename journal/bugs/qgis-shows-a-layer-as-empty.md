# QGIS showed a layer as empty

**Shown by** a table with a boolean or an array column, which QGIS showed without features and saved as an empty file; and by selecting with a rectangle, which found nothing. Found by an independent test of clients.
That test and the author then both found the same for lines that are simplified on the server.

**Cause** QGIS reads with `boolout`, `array_out`, `ST_CurveToLine` and `ST_RemoveRepeatedPoints` with a tolerance. Those were refused, and QGIS only logs the errors of its cursor.

**Fix** They are defined, and so is `decode(..., 'escape')`, with which it writes a `bytea`. The first two give `text`, where PostgreSQL's give a `cstring`.

A filter with a multiplication emptied a table without a key too: its star was taken for all columns, beside which `oid` is refused. Now the two are told apart.

**Test** `CatalogForToolsTest.aRowIdMayStandBesideAProductButNotBesideAStar`; `ToolsTest.qgisReadsEveryTypeAndEdits`; `ShapeSweepTest` for the two spatial ones.

**Cost** None known.

**Attacked** by an independent test, at e8c06345. QGIS read 33 types, 12 kinds of shape column, 15 view, query and table layers and 45 filters as on PostGIS, and 1,500 random ST_RemoveRepeatedPoints agreed; nothing was found.
