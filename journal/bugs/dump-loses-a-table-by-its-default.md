# A dump lost a table because of one default

**Found by** an independent test of the clients.

**How it showed.** After `SET DEFAULT now() AT TIME ZONE 'utc'`, `pg_dump | psql` into PostGIS left out the table with all its rows, and psql exited with 0. So did `NOT true`, and a generated column that copies one called `current_depth`. A view with an argument named by `:=` was lost too.

**Cause.** The `DEFAULT` of a `CREATE TABLE` has a narrower grammar than that of an `ALTER TABLE`. `PgConstraints.shown` put brackets around an expression only if it had an operator's symbol, and took every name that starts with `current_` for a keyword. `:=` was written as two tokens.

**Fix.** The rule is turned round: everything gets brackets but a single operand. The keywords are listed, and `:=` stays together.

**Cost.** None.

**Test.** `MovingDataTest.testDefaultsOfEveryFormGoIntoPostgis` moves seven forms, and compares the row that they make. It failed without the fix.

Views that compare geometries without naming an operator's schema [were mended later](dumped-views-do-not-load.md).
