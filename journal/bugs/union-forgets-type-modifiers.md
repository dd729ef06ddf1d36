# A table or view of a UNION forgot its columns' modifiers

**Shown by** `union-forgets-type-modifiers`, found by an independent test of definitions. After `CREATE TABLE both_years AS TABLE a UNION ALL TABLE b`, a column of `numeric(6,2)` stored 1.2345, one of `varchar(3)` took any text, and one of `geometry(Point,4326)` had SRID 0.

**Cause** `ColumnModifiers` knew only those of a table's column and of a cast.

**Fix** It keeps the type and modifiers that all choices share: of a set operation, `VALUES`, `CASE`, `coalesce`, `greatest`, `least` and a column of `USING`. It also follows `nullif`, scalar subqueries and `LATERAL`.
Tables and views that were made earlier keep the columns that they have. `CREATE OR REPLACE VIEW` lets such a view gain the modifiers that its old query has now.

**Test** `SharedModifiersTest`.

**Cost** Not measured. No format changes.

**Attacked** by an independent test, at 5926286a. In about 60 statements beside PostGIS no column got a modifier that it lacks there, and old views refresh, are replaced and restore, but the retry of 2ac506ec's labelled `DROP; CREATE TABLE AS ... UNION` now gets 55000 (`retry-of-a-union-copy-fails-after-upgrade`).
