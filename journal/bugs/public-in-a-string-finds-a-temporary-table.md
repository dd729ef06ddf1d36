# 'public.t' found a temporary table

**Shown by** `public-in-a-string-finds-a-temporary-table`: `to_regclass('public.t')` found a temporary `t`, and `to_regclass('pg_temp.t')` did not. `pg_tables`, `geometry_columns` and
`information_schema` listed it in `public`, and `AddGeometryColumn('public', 't', ...)` changed it.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The catalogs knew one schema for all stored tables.

**Fix** They list the session's temporary tables in `pg_temp_1`, which `pg_temp` also names. A schema that is given as a string is refused as `public.t` is.

**Test** `OidAliasesTest.aTemporaryTableIsInItsOwnSchema`.

**Cost** None.

**Attacked.** Someone who did not write the fix looked a temporary table up through `regclass`, the catalogs and PostGIS's functions. None found it in `public`; `Find_SRID` gave NULL there, which is [mended](find-srid-gives-null.md).
