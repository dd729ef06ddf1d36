# `Find_SRID` gave NULL for a misspelt column

**Shown by** a comparison with PostGIS, which fails there. `ST_Transform(g, Find_SRID(...))` then made every shape NULL. So did `Find_SRID('', 'public.t', 'g')`, which PostGIS answers.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** It was a look-up like the other catalog functions, which do give NULL.

**Fix.** It fails with 22023, and takes a table's name with its schema. Unlike PostGIS's, it still answers for a geography.

**Test.** `CatalogForToolsTest.findSridTakesAQualifiedNameAndFailsForAnUnknownColumn`.

**Cost.** None.

**Attacked.** About 25 calls were compared with PostGIS: mixed case, views, temporary tables, NULLs, arguments from `geometry_columns`, and a branch that is not taken. Only the documented SQLSTATE differed.
