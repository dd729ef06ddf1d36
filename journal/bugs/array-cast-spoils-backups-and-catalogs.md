# A cast of an array constructor ignored its modifiers, and spoilt the catalogs

**Shown by** `array-cast-spoils-backups-and-catalogs`, found by an independent test of answers. `ARRAY[1.25]::numeric(4,1)[]` was `{1.25}`, and is `{1.3}` in PostgreSQL.
After `CREATE TABLE AS` or `CREATE VIEW` with it, every backup and every query of `pg_attribute` or `information_schema.columns` failed with 22023.

**Cause** `ExpressionTranslator` cast each element without the modifiers, and nothing checked them. `ColumnModifiers` gave them to the column all the same, and nothing can read an array's.

**Fix** Each element is cast with them. No column of an array gets modifiers, and those that an earlier build stored are dropped as the catalog is read. Elsewhere they are refused with 0A000, also if there are two.

**Test** The last four statements of the transcript `expressions`, `SmallAnswersTest.aCastOfAnArrayLeavesTheCatalogsReadable` and `ChunkMessagesTest.anArrayThatWasStoredWithModifiersHasNone`.

**Cost** Not measured. A table that is made of such a cast does not round the rows that are added later, as PostgreSQL's does. Values that were stored unrounded stay so.

**Attacked** by an independent test, at 12a2db0a. Casts to arrays of numeric, varchar, char, time, timestamp and geometry gave PostgreSQL's values and errors. A table, a view and a materialised view that 0e6dd529 had made of one were read, backed up and restored after the upgrade.
