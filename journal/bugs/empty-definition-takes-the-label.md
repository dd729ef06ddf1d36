# A definition without rows committed the label

**Found by** an independent test of clients and transactions.

**How it showed.** A script set a label, ran `CREATE TABLE IF NOT EXISTS t AS ... WITH NO DATA`, and copied. The `COPY` lost its connection, the retry got 23G01, and the table was empty.

**Cause.** `DdlStatements.createAs` declared a change of rows before it looked at `IF NOT EXISTS` and `WITH NO DATA`.

**Fix.** `CREATE TABLE AS` and `CREATE MATERIALIZED VIEW` take the label only if they store a row. That covers the idioms `LIMIT 0` and `WHERE false` too.

**Test.** `LabelOwnersTest.testDefinitionWithoutRowsLeavesLabelToNextLoad`. Without the fix all four definitions took the label.

**Cost.** None.
