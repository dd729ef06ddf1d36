# A type was found in a schema that does not exist

**Found by** PostgreSQL's regression suite.

**How it showed.** `to_regtype('nowhere.int4')` gave `integer`, where PostgreSQL gives NULL.

**Cause.** The parser of type names drops the schema, so that a dump loads wherever its database kept PostGIS.

**Fix.** `to_regtype` and the cast to `regtype` ask whether the schema exists. Casts and columns still take any schema, for those dumps.

**Test.** `SmallDifferencesTest.testTypeInAMissingSchemaIsNotFound` failed without the fix.

**Cost.** None.
