# A table hid spatial_ref_sys

**Shown by** `CREATE TABLE IF NOT EXISTS spatial_ref_sys (...)`, which PostGIS skips. Here every session and view then read the empty table, and `ogr2ogr` exported without the reference system. Likewise `geometry_columns`. Found by an independent test of definitions.

**Cause** `DdlStatements.isFree` asked only the stored tables, which win the lookup.

**Fix** The three lists of PostGIS count as taken (42P07) for a lasting table, a view and a rename. A table that already has such a name stays, and is restored from a backup: it hides the list until it is renamed or dropped.

**Test** `DefinitionsTest.nothingNewHidesAListOfPostgis`. `aRestoredTableThatHidesOneCanBeUsedAndRenamed` guards the exception.

**Cost** A script that creates one without `IF NOT EXISTS` fails, as in PostGIS.

**Attacked** by an independent test, at 5926286a. Six ways to take such a name were refused or skipped, and a table, a view and a materialised view of 2ac506ec with these names survived an upgrade and a restore, though `CREATE OR REPLACE` of that old view now gets 42P07.
