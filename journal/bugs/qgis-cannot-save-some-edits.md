# QGIS cannot save some edits

**Open.** Found by the tester of clients, and run again with QGIS beside PostGIS. Each fails with an error, and nothing is lost.

| edit | here | PostGIS | cause |
|---|---|---|---|
| change a feature of a table without a key | 42703 | not offered | QGIS takes `oid` for the key, and an `UPDATE` has no such column |
| add one, if the key is an identity | 23502 | saved | QGIS looks for the sequence in `pg_class`, finds none, and sends NULL |
| add one, if a serial column is not the key | 42883 | saved | QGIS calls `nextval`, which exists only as a default |

An identity that is not the key fails in PostGIS too.

**Not mended.** An `UPDATE` gives a row another `oid`, so allowing the first would lose later edits silently. The others need sequences that a statement can draw from, which were not built.

**Test** The three expected failures of this name in `CatalogForToolsTest`.
