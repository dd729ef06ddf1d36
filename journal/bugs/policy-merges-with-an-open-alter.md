# A policy and an ALTER TABLE both committed

**Found by** the review of 7e613a31.

**How it showed.** A policy `USING (zone IN (SELECT zone FROM open_zones))` overlapped with a `DROP COLUMN` of the inner `zone`. Both committed, the name then meant the outer column, and every hidden row showed.
An open `RENAME COLUMN` likewise made a new policy test another column.

**Cause.** The commit merged one transaction's columns with another's rights, and its test of dependencies ignored policies.

**Fix.** A definition is replaced whole or conflicts, and policies and owners are part of what dependents rely on; see [the design](../definition-conflicts.md).

**Test.** `DefinitionConflictsTest.testSecondOfTwoChangesFails`. Without the fix all seven pairs committed, among them `CREATE SEQUENCE ... OWNED BY` beside `OWNER TO`.

**Cost.** Of a `GRANT` and an `ALTER TABLE` of one table that overlap, a block that commits second fails with 40001.
