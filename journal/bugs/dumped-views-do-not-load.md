# Views that compare shapes did not load from a dump into PostGIS

**Found by** an independent test of the clients.

**How it showed.** `pg_dump | psql` lost views that compare geometries by `<>`, `IN`, `ANY`, `nullif`, `IS DISTINCT FROM`, rows or a simple `CASE`, and those with an alias or a CTE that is named like one of PostGIS's functions.

**Cause.** A dump is loaded with an empty search path, and most of these forms have no place for an operator's schema. PostgreSQL's own dumps of such views fail likewise.

**Fix.** `ShapeComparisons` finds them in the syntax tree, and learns their operands' types by planning the text once with a probe around each. Shapes are then compared as `bytea`, which is what PostGIS's `=` compares, and an array or subquery gets an explicit operator. Only a call counts as a function of PostGIS.
Making the dump keep `public` in its search path lost. It would need a false answer to `pg_dump`, and would let any function in `public` run as the restoring user.

**Cost.** A dump plans a definition with such a comparison once or twice more. The loaded view reads less well.

**What is left.** A join by `USING` or `NATURAL` on a shape, and a row with a shape `IN` a subquery, still do not load (`dumped-join-on-shapes-does-not-load`). The first needs the columns of both sides, which the text does not have. psql reports the error.

**Test.** `MovingDataTest.testViewsThatCompareShapesGoOutAndComeBack` loads eleven views into PostGIS and back into Geoquilt, and compares their rows. It failed without the fix.
